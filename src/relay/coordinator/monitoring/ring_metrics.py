"""Metrics of the rings, from what their first stages report. Every gateway gives the same figures,
but for the requests that wait at itself.

A first stage's totals start again with each generation. Those given here never fall.
"""

import asyncio
from collections import Counter
from collections.abc import Callable, Iterator, Mapping
from functools import partial

from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from relay.coordinator.monitoring.links import link_metrics
from relay.coordinator.rings import Rings
from relay.placement.backups import recompute_s
from relay.placement.states import POLICIES
from relay.ring.messages import Load, RingStatus

SAMPLE_S = 0.25  # What a generation does in its last such period may go uncounted.

_PLACEMENT_COUNTERS = {
    "recoveries": "Streams placed again after a stall.",
    "hedges": "Those of them that were hedged on a twin.",
    "moves": "Streams moved off a ring that was draining, straggling or the busier twin.",
    "disagreements": "Times that two rings gave different tokens for one stream. Any means a broken machine.",
    "tenants_barred": "Times that a tenant was barred, for two requests that each kept killing a stage.",
}
_RING_COUNTERS: dict[str, tuple[str, Callable[[RingStatus], int]]] = {
    "vllm:spec_decode_num_drafts": ("Windows that held a draft.", lambda ring: ring.tally.windows),
    "vllm:spec_decode_num_draft_tokens": ("Drafts sent.", lambda ring: ring.tally.drafts),
    "vllm:spec_decode_num_accepted_tokens": ("Drafts accepted.", lambda ring: ring.tally.accepted),
    "vllm:prefix_cache_queries": ("Prompt rows asked for.", lambda ring: ring.tally.prompt_rows),
    "vllm:prefix_cache_hits": ("Prompt rows found in the prefix cache.", lambda ring: ring.tally.cached_rows),
    "vllm:num_preemptions": ("Sequences that gave up their KV cache.", lambda ring: ring.tally.preemptions),
    "relay:committed_tokens": ("Tokens verified, for all gateways.", lambda ring: ring.tally.committed),
    "relay:rejects": ("Wrong drafts that ended an epoch.", lambda ring: ring.tally.rejects),
    "relay:abandoned_rows": (
        "Rows in flight when their epoch ended.",
        lambda ring: ring.tally.abandoned_rows,
    ),
    "relay:rebuilds": ("Epochs opened by a gap or an overdue verdict.", lambda ring: ring.tally.rebuilds),
    "relay:spoiled_sequences": ("Run again after a non-finite value.", lambda ring: ring.tally.spoiled),
    "relay:dropped_trials": (
        "Unusual spellings that a schema then refused.",
        lambda ring: ring.tally.dropped_trials,
    ),
    "relay:fenced_windows": (
        "Stale windows dropped.",
        lambda ring: sum(load.fenced_windows for load in ring.loads),
    ),
    "relay:fenced_rows": (
        "Rows of stale windows, which were not run.",
        lambda ring: sum(load.fenced_rows for load in ring.loads),
    ),
    "relay:skipped_rows": (
        "Rows past a wrong draft, not run.",
        lambda ring: sum(load.skipped_rows for load in ring.loads),
    ),
}
_RING_GAUGES: dict[str, tuple[str, Callable[[RingStatus], float]]] = {
    "vllm:num_requests_running": (
        "Requests past their prompt.",
        lambda ring: ring.sequences - ring.waiting_prompts,
    ),
    "vllm:kv_cache_usage_perc": (
        "Share of the KV cache granted to sequences.",
        lambda ring: ring.reserved_pages / max(ring.capacity_pages, 1),
    ),
    "relay:ring_generation": ("Rises when a ring's workers change.", lambda ring: ring.generation),
    "relay:ring_trip_seconds": ("Time once round the ring.", lambda ring: ring.trip_s),
    "relay:spare_ratio": (
        "Share of its capacity that only drafts use, if anything.",
        lambda ring: ring.spare,
    ),
    "relay:price": ("The chance of acceptance that a draft needs, to be sent.", lambda ring: ring.price),
}
_STAGE_GAUGES: dict[str, tuple[str, Callable[[Load], float]]] = {
    "relay:stage_busy_ratio": ("Share of its time that a stage is running.", lambda load: load.busy_share),
    "relay:stage_held_seconds": ("The latest batch's time at a stage.", lambda load: load.held_s),
    "relay:stage_used_pages": ("KV cache pages that open requests hold.", lambda load: load.used_pages),
    "relay:stage_stored_bytes": ("KV cache pages on its disk.", lambda load: load.stored_bytes),
    "relay:stage_recompute_seconds": (
        "The work that losing it would cost: what its partner lacks.",
        recompute_s,
    ),
    "relay:city_recompute_seconds": (
        "The work that losing its whole city would cost.",
        partial(recompute_s, with_its_city=True),
    ),
    "relay:stage_loading_requests": ("Waiting for pages from its disk.", lambda load: len(load.loading)),
    "relay:stage_non_finite_steps": (
        "Steps that gave a NaN on this worker.",
        lambda load: load.non_finite_steps,
    ),
    "relay:link_row_seconds": ("A row's time on the link into a stage.", lambda load: load.link_row_s),
    "relay:link_queue_seconds": ("That link's delay beyond its least.", lambda load: load.link_queue_s),
}


def waiting_by_ring(rings: Mapping[int, RingStatus], queued: int) -> dict[str, int]:
    """Routers and autoscalers read one series, or the sum. So the gateway's queue is shared out."""
    at_rings = {str(ring): status.waiting_prompts for ring, status in sorted(rings.items())} or {"none": 0}
    share, rest = divmod(queued, len(at_rings))
    return {ring: count + share + (at < rest) for at, (ring, count) in enumerate(at_rings.items())}


class RingTotals:
    """Each ring's counters, summed over its generations."""

    def __init__(self) -> None:
        self._past: dict[int, Counter[str]] = {}
        self._current: dict[int, tuple[int, Counter[str]]] = {}  # Each with its generation.

    def observe(self, rings: Mapping[int, RingStatus]) -> None:
        for ring, status in rings.items():
            past = self._past.setdefault(ring, Counter())
            generation, counts = self._current.get(ring, (status.generation, Counter()))
            if generation != status.generation:
                past += counts
                counts = Counter()
            # The greater of the two, because a broken ring reports no loads.
            counts |= Counter({name: read(status) for name, (_, read) in _RING_COUNTERS.items()})
            self._current[ring] = status.generation, counts

    def by_ring(self, name: str) -> dict[int, int]:
        return {ring: self._past[ring][name] + counts[name] for ring, (_, counts) in self._current.items()}


class RingMetrics(Collector):
    def __init__(self, cluster: Rings, model_name: str) -> None:
        self._cluster = cluster
        self._model_name = model_name
        self._totals = RingTotals()

    async def follow(self) -> None:
        """Runs for ever, so that a generation that ends between two scrapes is still counted."""
        while True:
            self._totals.observe(self._cluster.rings)
            await asyncio.sleep(SAMPLE_S)

    def collect(self) -> Iterator[Metric]:
        rings = self._cluster.rings
        self._totals.observe(rings)
        yield from self._counters()
        yield from self._gauges(rings)
        yield from link_metrics(self._cluster, self._model_name)
        for name, count in self._cluster.placement_counts._asdict().items():
            family = CounterMetricFamily(f"relay:{name}", _PLACEMENT_COUNTERS[name], labels=["model_name"])
            family.add_metric([self._model_name], count)
            yield family

    def _counters(self) -> Iterator[Metric]:
        for name, (meaning, _) in _RING_COUNTERS.items():
            family = CounterMetricFamily(name, meaning, labels=["model_name", "ring"])
            for ring, total in self._totals.by_ring(name).items():
                family.add_metric([self._model_name, str(ring)], total)
            yield family

    def _gauges(self, rings: Mapping[int, RingStatus]) -> Iterator[Metric]:
        up = GaugeMetricFamily("relay:ring_up", "Whether batches come back.", labels=["model_name", "ring"])
        for ring, state in self._cluster.states.items():
            up.add_metric([self._model_name, str(ring)], POLICIES[state].is_up)
        yield up
        meaning = "Whether its model's new requests come to this pool. If not, it is starting or finishing."
        named = GaugeMetricFamily("relay:pool_named", meaning, labels=["model_name"])
        named.add_metric([self._model_name], self._cluster.is_named)
        yield named
        queued = GaugeMetricFamily("relay:queued_requests", "Waiting here to begin.", labels=["model_name"])
        queued.add_metric([self._model_name], self._cluster.queued)
        yield queued
        meaning = "Requests that wait at this gateway, or whose prompt is waiting at the ring."
        waiting = GaugeMetricFamily("vllm:num_requests_waiting", meaning, labels=["model_name", "ring"])
        for label, count in waiting_by_ring(rings, self._cluster.queued).items():
            waiting.add_metric([self._model_name, label], count)
        yield waiting
        for name, (meaning, read_ring) in _RING_GAUGES.items():
            family = GaugeMetricFamily(name, meaning, labels=["model_name", "ring"])
            for ring, status in rings.items():
                family.add_metric([self._model_name, str(ring)], read_ring(status))
            yield family
        for name, (meaning, read_load) in _STAGE_GAUGES.items():
            family = GaugeMetricFamily(name, meaning, labels=["model_name", "ring", "stage"])
            for ring, status in rings.items():
                for stage, load in enumerate(status.loads):
                    family.add_metric([self._model_name, str(ring), str(stage)], read_load(load))
            yield family
