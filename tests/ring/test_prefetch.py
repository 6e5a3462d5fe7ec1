"""A stage fetches the layers of a next split at once, and its neighbours' once it has served for a while."""

from relay.system.processes import wait_until
from relay.worker.assignment import Assignments
from relay.worker.prefetch import LIKELY_AFTER_S, Prefetcher
from tests.control.planning import Cluster


def test_needed_layers_are_fetched_at_once_and_likely_ones_later():
    fetched = []
    prefetcher = Prefetcher(fetched.append)

    assert not prefetcher.keep([4, 5], [1, 4], now_s=0)
    assert wait_until(lambda: prefetcher.keep([4, 5], [1, 4], now_s=1), 60)
    assert fetched == [4, 5]
    assert wait_until(lambda: prefetcher.keep([], [1, 4], LIKELY_AFTER_S) and fetched == [4, 5, 1], 60)


def likely_layers(cluster: Cluster, name: str) -> list[int]:
    settings = cluster.planner.settings
    assignments = Assignments(cluster.members[name], lambda _: settings.footprint, settings.timing)
    assignments.learn(cluster.plans[0], 0)
    return assignments.neighbours_layers


def test_whichever_stage_is_lost_the_others_have_their_new_layers():
    for lost in range(4):
        cluster = Cluster(1, layers=30)
        held = {name: set(likely_layers(cluster, name)) for name in cluster.workers()}
        del cluster.members[cluster.workers()[lost]]
        for _ in range(4):
            cluster.decide(after_s=6)

        assert len(cluster.workers()) == 3
        assert all(held[spec.worker.name].issuperset(spec.layers) for spec in cluster.plans[0].stages)


def test_a_ring_whose_stages_all_have_spares_fetches_nothing_more():
    assert likely_layers(Cluster(2), "mel0") == []
