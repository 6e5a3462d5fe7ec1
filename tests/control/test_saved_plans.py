"""The copy of the plans on a gateway's disk."""

from pathlib import Path

from relay.cluster.plan import Peer, Plan, StageSpec
from relay.coordinator.saved_plans import SavedPlans
from relay.ring.messages import Cost

STAGE = StageSpec(Peer("perth-1", 2**62 + 1, "perth", "perth:7400"), 0, 8, Cost(0.1, 1e-5))
PLANS = {3: Plan(3, version=7, generation=5, stages=(STAGE,), capacity_pages=64)}


def test_a_pools_plans_stay_until_it_has_others_or_has_ended(tmp_path: Path):
    SavedPlans(file := tmp_path / "plans.json").save({"staying": PLANS, "ending": PLANS})

    rebooted = SavedPlans(file)
    rebooted.save({})
    rebooted.save({"staying": {}})

    assert (SavedPlans(file).of("staying"), SavedPlans(file).of("ending")) == (PLANS, {})


def test_a_damaged_copy_is_no_copy(tmp_path: Path):
    SavedPlans(file := tmp_path / "plans.json").save({"pool": PLANS})
    file.write_bytes(file.read_bytes().replace(b"perth-1", b"perth-2"))

    assert SavedPlans(file).of("pool") == SavedPlans(tmp_path).of("pool") == {}
