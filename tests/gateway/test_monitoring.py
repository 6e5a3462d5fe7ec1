"""Roles and counters, mostly in the states that a live cluster passes through too quickly to be caught in."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from msgspec.structs import replace
from prometheus_client.parser import text_string_to_metric_families

from relay.cluster.plan import Member, Peer, Plan, StageSpec, Suspicion, View
from relay.coordinator.monitoring.pool_status import list_nodes
from relay.coordinator.monitoring.ring_metrics import RingTotals, waiting_by_ring
from relay.ring.messages import Cost, RingStatus, Tally
from relay.testbed.cluster.local import local_cluster
from relay.testbed.cluster.options import Options
from tests.gateway.readings import connect

FIRST, LAST, TWIN, SPARE, GATEWAY = (Peer(name, 1, "perth", "10.0.0.1:80") for name in "htbsg")
PLAN = Plan(0, 7, 7, (StageSpec(FIRST, 0, 4, Cost(0, 0)), StageSpec(LAST, 4, 8, Cost(0, 0))), 100)
OTHER = Plan(1, 8, 8, (StageSpec(TWIN, 0, 8, Cost(0, 0)),), 100)
MEMBERS = {
    peer.name: Member(peer, "gateway" if peer is GATEWAY else "worker", pid, "print")
    for pid, peer in enumerate((FIRST, LAST, TWIN, SPARE, GATEWAY))
}


def roles(members: dict[str, Member]) -> list[tuple[object, ...]]:
    nodes = list_nodes(View(members, {0: PLAN, 1: OTHER}))
    return [(node.name, node.role, node.ring, node.stage, node.health) for node in nodes]


def test_roles_follow_the_plans():
    assert roles(MEMBERS) == [
        ("g", "gateway", None, None, "healthy"),
        ("h", "stage", 0, 0, "healthy"),
        ("t", "stage", 0, 1, "healthy"),
        ("b", "stage", 1, 0, "healthy"),
        ("s", "spare", None, None, "healthy"),
    ]


def test_a_restarted_worker_is_a_spare_and_its_stage_is_lost():
    reborn = replace(MEMBERS["t"], peer=replace(LAST, incarnation=2))

    assert [role for role in roles(MEMBERS | {"t": reborn}) if role[0] == "t"] == [
        ("t", "lost", 0, 1, "lost"),
        ("t", "spare", None, None, "healthy"),
    ]


def test_only_a_suspicion_of_this_generation_counts():
    watcher = replace(MEMBERS["g"], suspicions=(Suspicion(7, FIRST), Suspicion(6, LAST)))

    assert [name for name, *_, health in roles(MEMBERS | {"g": watcher}) if health == "suspected"] == ["h"]


def test_counters_never_fall_when_a_generation_ends():
    totals = RingTotals()
    seen = []

    for generation, accepted in [(1, 5), (1, 9), (None, 0), (2, 0), (2, 4), (3, 20)]:
        status = RingStatus(0, generation or 0, tally=Tally(accepted=accepted))
        totals.observe({0: status} if generation else {})
        seen.append(totals.by_ring("vllm:spec_decode_num_accepted_tokens")[0])

    assert seen == [5, 9, 9, 9, 13, 33]


def test_the_waiting_gauge_sums_to_all_that_wait_whatever_the_rings():
    rings = {0: RingStatus(0, 1, waiting_prompts=4), 3: RingStatus(3, 1, waiting_prompts=1)}

    assert waiting_by_ring({0: rings[0]}, queued=55) == {"0": 59}
    assert waiting_by_ring(rings, queued=55) == {"0": 32, "3": 28}
    assert waiting_by_ring({}, queued=55) == {"none": 55}


def test_a_worker_that_the_gateway_does_not_hear_is_not_healthy_though_etcd_still_lists_it():
    nodes = list_nodes(View(MEMBERS, {0: PLAN, 1: OTHER}), unheard={LAST, SPARE})
    assert [node.name for node in nodes if node.health == "suspected"] == ["t", "s"]


@pytest.mark.long
def test_a_flooded_gateway_shows_its_queue_under_vllms_name():
    def gauges() -> dict[str, float]:
        families = text_string_to_metric_families(http.get("/metrics").text)
        return {family.name: sum(sample.value for sample in family.samples) for family in families}

    bodies = [{"prompt": [10 + n] * 800, "max_tokens": 1} for n in range(40)]
    options = Options(profile="lan,layer_row_us=20", stages=1, spares=0)
    with local_cluster(options) as cluster, connect(cluster.url) as http, ThreadPoolExecutor(40) as pool:
        asked = [pool.submit(http.post, "/v1/completions", json=body) for body in bodies]
        seen = [gauges() for _ in iter(lambda: all(each.done() for each in asked), True)]

    assert max(each["relay:queued_requests"] for each in seen) > 10
    assert all(each["vllm:num_requests_waiting"] >= each["relay:queued_requests"] for each in seen)
