"""Tenants that wait get work in proportion to their weights."""

from collections import Counter

from hypothesis import given
from hypothesis import strategies as st

from relay.ring.scheduling.fair_queue import FairQueue


def queue_of(**weights: float) -> FairQueue:
    queue = FairQueue()
    for tenant, weight in weights.items():
        for number in range(200):
            queue.add((tenant, number), tenant, weight)
    return queue


def serve(queue: FairQueue, but: tuple[str, ...] = (), work: float = 1) -> str:
    queue.serve(item := queue.head(but), work)
    queue.discard(item)
    return item[0]


@given(
    st.dictionaries(st.sampled_from("abcd"), st.tuples(st.floats(0.1, 10), st.integers(1, 99)), min_size=2)
)
def test_shares_are_within_one_item_of_the_weights(tenants):
    queue, had = (
        queue_of(**{name: weight for name, (weight, _) in tenants.items()}),
        dict.fromkeys(tenants, 0),
    )
    for _ in range(150):
        weight, work = tenants[queue.head()[0]]
        had[serve(queue, work=work)] += work / weight

    assert (
        max(had.values()) - min(had.values())
        <= max(work / weight for weight, work in tenants.values()) + 1e-6
    )


def test_a_newcomer_waits_one_turn_at_most_but_has_saved_nothing_up():
    queue = queue_of(old=1)
    for _ in range(100):
        serve(queue)
    for number in range(50):
        queue.add(("new", number), "new")

    turns = [serve(queue) for _ in range(20)]

    assert turns[0] == "new" and Counter(turns) == {"new": 10, "old": 10}


def test_a_tenant_that_was_passed_over_has_saved_nothing_up():
    queue = queue_of(a=1, b=1)
    for _ in range(100):
        serve(queue, but=("a",))

    assert Counter(serve(queue) for _ in range(20))["a"] <= 11


def test_a_tenant_with_one_item_at_a_time_gets_only_its_share():
    queue, turns = queue_of(patient=1), Counter()
    for _ in range(100):
        if ("eager", 0) not in queue:
            queue.add(("eager", 0), "eager")
        turns[serve(queue)] += 1

    assert turns["eager"] == 50


def test_endless_newcomers_starve_nobody():
    queue, turns = queue_of(old=1), Counter()
    for number in range(100):
        queue.add((str(number), 0), str(number))
        turns[serve(queue)] += 1

    assert turns["old"] >= 5


def test_refunds_do_not_put_a_flood_ahead_of_a_newcomer():
    queue = queue_of(cached=1)
    for _ in range(100):
        serve(queue, work=1000)
        queue.charge("cached", -999)
    queue.add(("new", 0), "new")

    assert "new" in (serve(queue), serve(queue))


def test_priority_orders_only_a_tenants_own_items():
    queue = FairQueue()
    for item, priority in ("a-late", 5), ("b-only", 9), ("a-urgent", 0), ("a-next", 0):
        queue.add((item, 0), item[0], priority=(priority,))

    assert [serve(queue) for _ in range(4)] == ["a-urgent", "b-only", "a-next", "a-late"]


def test_work_that_a_tenant_had_before_the_queue_emptied_is_not_held_against_it():
    queue = FairQueue[str]()
    queue.add("first", "large")
    queue.serve("first", 1000)
    queue.discard("first")

    queue.add("second", "large")
    queue.add("later", "small")

    assert queue.head() == "second"
