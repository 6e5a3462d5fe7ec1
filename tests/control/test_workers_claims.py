"""Whatever record a coordinator takes from a worker, the cluster can plan with it."""

from contextlib import suppress

import msgspec
import pytest
from hypothesis import given
from hypothesis import strategies as st

from relay.cluster.plan import Member, Peer, Plan, View
from relay.control import keys, wire
from relay.control.plan_checks import flaw
from relay.control.planner.liveness import Observation
from relay.control.planner.planner import Planner
from relay.control.planner.settings import Settings
from relay.coordinator.diagnosis import diagnose
from relay.coordinator.workers import check_record, record_in
from relay.ring.messages import ProtocolError
from relay.transport.tls import Holder

SPARE = Holder("perth-12345", "worker")
SETTINGS = Settings(layers=80, fingerprint="weights=ours", stages=2, rings=1)
HONEST = Member(Peer(SPARE.name, 1, "perth", "perth:7400"), "worker", 1, SETTINGS.fingerprint)
OTHER = Member(Peer("sydney-12345", 1, "sydney", "sydney:7400"), "worker", 1, SETTINGS.fingerprint)
PEER = msgspec.to_builtins(HONEST.peer)


def admitted(**claims: object) -> Member:
    """Raises ProtocolError, or OverflowError for what no frame can hold."""
    sent = msgspec.to_builtins(wire.Record(HONEST, "pool", 1)) | {
        "member": msgspec.to_builtins(HONEST) | claims
    }
    member = record_in(msgspec.msgpack.encode(sent)).member
    check_record(member, SPARE.name, "perth")
    return keys.decode(keys.encode(keys.Registration(member)), keys.Registration).member


@pytest.mark.parametrize(
    "claims",
    [
        {"layer_cost": [1e12, 0]},
        {"fingerprint": "x" * 60_000},
        {"peer": PEER | {"site": "sydney"}},
        {"peer": PEER | {"address": "x" * 60_000}},
        {"round_trips_ms": {"sydney": -1}},
        {"round_trips_ms": dict.fromkeys(map(str, range(3000)), 1)},
        {"role": "gateway"},
        {"round_trips_ms": {"\0" * 250 + str(number): 1 for number in range(50)}},  # It grows as JSON.
    ],
    ids=lambda claims: next(iter(claims)),
)
def test_a_claim_that_is_out_of_bounds_is_refused(claims: dict) -> None:
    assert admitted() == HONEST
    with pytest.raises(ProtocolError):
        admitted(**claims)


seconds = st.floats(0, 1e3) | st.floats(0, 1e12) | st.floats()
numbers = st.integers(0, 2**63 - 1) | st.integers()
lies = {
    "pid": numbers,
    "layer_cost": st.lists(seconds, min_size=2, max_size=3),
    "rated_layer_s": seconds,
    "memory_bytes": numbers,
    "round_trips_ms": st.dictionaries(st.sampled_from(["sydney", "perth", ""]), seconds),
    "suspicions": st.lists(st.fixed_dictionaries({"generation": numbers, "suspect": st.just(PEER)})),
    "first_layer": numbers,
    "version_seen": numbers,
    "fingerprint": st.text(),
}


@given(st.lists(st.sampled_from(sorted(lies)), max_size=3), st.data())
def test_fuzzed_claims_give_only_plans_that_every_node_accepts(names: list[str], data: st.DataObject) -> None:
    with suppress(ProtocolError, OverflowError):
        liar = admitted(**{name: data.draw(lies[name]) for name in names})
        view, planner = View({SPARE.name: liar, OTHER.peer.name: OTHER}), Planner(SETTINGS)

        for plan in (plan for now_s in (0, 60) for plan in planner.decide(view, Observation(), now_s)):
            assert keys.decode(keys.encode(plan), Plan) == plan
            assert not flaw(plan, SETTINGS.layers)
        diagnose(view, SETTINGS)
