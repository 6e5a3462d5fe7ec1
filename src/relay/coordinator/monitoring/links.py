"""Each link's loss, repairs and round trip: the rings' links, and this gateway's to each first stage."""

from collections.abc import Callable, Iterator
from typing import Any

from msgspec.structs import asdict
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric

from relay.coordinator.rings import Rings
from relay.gateway.status import LinkSummary

GATEWAY = "this gateway"

_METRICS: tuple[tuple[Callable[..., Any], str, str, str], ...] = (
    (GaugeMetricFamily, "round_trip_seconds", "round_trip_s", "A link's round trip, with its queue."),
    (GaugeMetricFamily, "loss_ratio", "loss", "Share of the last few seconds' packets that were lost."),
    (GaugeMetricFamily, "packet_bytes", "packet_bytes", "The largest datagram that passes. Zero on TCP."),
    (CounterMetricFamily, "data_packets", "data_packets", "Packets of data sent."),
    (CounterMetricFamily, "parity_packets", "parity_packets", "Packets of parity sent."),
    (CounterMetricFamily, "lost_packets", "lost_packets", "Packets lost. Parity repairs nearly all."),
    (CounterMetricFamily, "resent_blocks", "resent_blocks", "Repairs that took a round trip."),
)


def list_links(cluster: Rings) -> Iterator[LinkSummary]:
    for ring, plan in sorted(cluster.view.plans.items()):
        if not (workers := [spec.worker for spec in plan.stages]):
            continue
        if own := cluster.link_to(workers[0]):
            yield LinkSummary(ring, GATEWAY, workers[0].name, asdict(own))
        status = cluster.rings.get(ring)
        loads = status.loads if status and status.generation == plan.generation else ()
        for source, target, load in zip(workers, [*workers[1:], workers[0]], loads, strict=False):
            if load.link:
                yield LinkSummary(ring, source.name, target.name, asdict(load.link))


def link_metrics(cluster: Rings, model_name: str) -> Iterator[Metric]:
    links = list(list_links(cluster))
    for kind, name, field, meaning in _METRICS:
        family = kind(f"relay:link_{name}", meaning, labels=["model_name", "ring", "source", "target"])
        for link in links:
            family.add_metric([model_name, str(link.ring), link.source, link.target], link.figures[field])
        yield family
