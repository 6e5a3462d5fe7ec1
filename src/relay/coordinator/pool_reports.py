"""The status and the metrics of all a coordinator's pools, as one document of each."""

from collections.abc import Iterator

from msgspec.structs import replace
from prometheus_client.core import Metric
from prometheus_client.registry import Collector

from relay.coordinator.monitoring.pool_status import describe
from relay.coordinator.pools import OpenPool, Pools
from relay.gateway.status import PoolSummary, Status, merged


def describe_all(pools: list[OpenPool], only: str = "") -> Status | None:
    parts = [_describe(pool) for pool in pools if only in ("", pool.id)]
    return merged(parts) if parts else None


def _describe(pool: OpenPool) -> Status:
    part, shared = describe(pool.rings, pool.facts.name, pool.fronts.present), ("gateway", "front")
    return replace(
        part,
        nodes=[
            each if each.role in shared else replace(each, pool=pool.id, model=part.model)
            for each in part.nodes
        ],
        rings=[replace(ring, pool=pool.id) for ring in part.rings],
        links=[replace(link, pool=pool.id) for link in part.links],
        pools=[PoolSummary(pool.id, part.model, pool.rings.is_named, part.problem, part.is_stuck)],
    )


class PoolMetrics(Collector):
    """With several pools, each series has the label `pool`, since their rings' numbers are the same."""

    def __init__(self, pools: Pools) -> None:
        self._pools = pools

    def collect(self) -> Iterator[Metric]:
        families, pools = dict[str, Metric](), self._pools.open
        for pool in pools:
            label = {"pool": pool.id} if len(pools) > 1 or self._pools.are_others_elsewhere else {}
            for family in pool.metrics.collect():
                samples, family.samples = family.samples, []
                whole = families.setdefault(family.name, family)
                whole.samples += [sample._replace(labels=sample.labels | label) for sample in samples]
        return iter(families.values())
