"""The status and the metrics of all a core's pools, as one document of each."""

from collections.abc import Iterator

from msgspec.structs import replace
from prometheus_client.core import Metric
from prometheus_client.registry import Collector

from relay.gateway.errors import not_serving
from relay.gateway.interface import Problem
from relay.gateway.monitoring.status import Node, PoolSummary, Status, describe
from relay.gateway.pools import OpenPool, Pools


def describe_all(pools: list[OpenPool]) -> Status:
    """What concerns one model, like the fingerprint, is the first's. It is ready if all named pools are."""
    if not pools:
        raise not_serving(Problem("this gateway is between two models"), to_operator=False)
    parts = [(pool, describe(pool.rings, pool.facts.name, pool.fronts.present)) for pool in pools]
    nodes: dict[tuple[str, str | None, str], Node] = {}
    for pool, part in parts:
        for node in part.nodes:
            is_shared = node.role in ("gateway", "front")
            own = node if is_shared else replace(node, pool=pool.id, model=part.model)
            nodes.setdefault((own.name, own.pool, own.role), own)
    first = parts[0][1]
    worst = next((part for pool, part in parts if pool.rings.is_named and not part.ready), first)
    return replace(
        first,
        ready=worst.ready,
        problem=first.problem if worst is first else f"{worst.model}: {worst.problem}",
        is_stuck=worst.is_stuck,
        recoveries=sum(part.recoveries for _, part in parts),
        queued=sum(part.queued for _, part in parts),
        nodes=sorted(nodes.values(), key=lambda node: (node.role != "gateway", node.role == "front")),
        rings=[replace(ring, pool=pool.id) for pool, part in parts for ring in part.rings],
        links=[replace(link, pool=pool.id) for pool, part in parts for link in part.links],
        pools=[PoolSummary(pool.id, part.model, pool.rings.is_named, part.problem) for pool, part in parts],
    )


class PoolMetrics(Collector):
    """With several pools, each series has the label `pool`, since their rings' numbers are the same."""

    def __init__(self, pools: Pools) -> None:
        self._pools = pools

    def collect(self) -> Iterator[Metric]:
        families, pools = dict[str, Metric](), self._pools.open
        for pool in pools:
            label = {"pool": pool.id} if len(pools) > 1 else {}
            for family in pool.metrics.collect():
                samples, family.samples = family.samples, []
                whole = families.setdefault(family.name, family)
                whole.samples += [sample._replace(labels=sample.labels | label) for sample in samples]
        return iter(families.values())
