"""Tenants share a full KV cache by weight."""

import pytest

from relay.backend.interface import Sampling
from relay.ring.messages import Job, Submit, Tally
from relay.ring.scheduling.kv_budget import KvBudget
from relay.ring.sequence import Sequence


@pytest.mark.parametrize(("weight", "sequences"), [(1, 44), (3, 71), (1 / 3, 22)])
def test_a_tenant_preempts_another_until_it_has_nearly_its_share(weight, sequences):
    kv = KvBudget(capacity_pages=1000, max_sequences=1000)

    def fill(tenant: str, weight: float) -> int:
        submit = Submit(1, 0, Job(tenant, (1,) * 150, 10, Sampling(0), weight=weight), ())
        for count in range(200):
            if (victims := kv.make_room(sequence := Sequence(count, 0, submit, Tally(), now_s=0))) is None:
                break
            for victim in victims:
                kv.release(victim)
            assert kv.grow(sequence)
        return count

    assert fill("first", 1) == 62  # Of 16 pages each, with the slots for their drafts.
    assert fill("second", weight) == sequences  # Of ten pages each.
