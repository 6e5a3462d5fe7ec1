"""Who has the next claim on a full KV cache."""

from relay.backend.interface import Sampling
from relay.ring.messages import Job, Submit, Tally
from relay.ring.scheduling.kv_budget import KvBudget
from relay.ring.scheduling.page_waiters import PageWaiters
from relay.ring.sequence import Sequence


def waiting_from(at_s: float) -> Sequence:
    return Sequence(0, 0, Submit(0, 0, Job("tenant", (1,) * 100, 50, Sampling(1)), ()), Tally(), at_s)


def test_a_request_gives_way_to_its_tenants_preempted_stream_for_only_one_turn():
    waiters = PageWaiters(KvBudget(capacity_pages=12, max_sequences=12))
    waiters.add(request := waiting_from(0), has_run=False)
    waiters.add(stream := waiting_from(1), has_run=True)
    assert [each for each, _ in waiters.next_to_start(now_s=10)] == [stream]

    waiters.remove(stream)
    waiters.add(waiting_from(20), has_run=True)  # It has had its turn, and is preempted again.

    assert [each for each, _ in waiters.next_to_start(now_s=30)] == [request]
