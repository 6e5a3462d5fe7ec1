"""Checks that a plan is one that a planner could have made.

Every node does so, wherever the plan came from.
"""

from msgspec.structs import replace

from relay.cluster.plan import MAX_VERSION, Plan, View


def flaw(plan: Plan, layers: int | None = None) -> str | None:
    """What is wrong with the plan, if anything. `layers` is the model's count, where it is known."""
    if not plan.generation <= plan.version <= MAX_VERSION:
        return "the plan's version is out of range"
    if not plan.stages:
        return None
    edges = [0, *(spec.stop_layer for spec in plan.stages)]
    tiled = all(edge == s.first_layer < s.stop_layer for edge, s in zip(edges, plan.stages, strict=False))
    if not tiled or layers not in (None, edges[-1]):
        return "the plan's stages are not this model's layers"
    peers = [peer for spec in plan.stages for peer in (spec.worker, spec.twin) if peer]
    if len(set(peers)) < len(peers):
        return "the plan's stages share a worker"
    if not plan.capacity_pages:
        return "the plan's KV cache is empty"
    if not (split := plan.next):
        return None
    return flaw(replace(plan, stages=split.stages, capacity_pages=split.capacity_pages, next=None), layers)


class PlanAudit:
    """Shows a planner each plan that is flawed as a dissolved ring."""

    def __init__(self, layers: int) -> None:
        self._layers = layers
        self._latest_version = 0  # Nodes may hold the plan that the flawed one replaced.

    def vet(self, view: View) -> View:
        versions = (plan.version for plan in view.plans.values() if plan.version <= MAX_VERSION)
        latest = self._latest_version = max([self._latest_version, *versions])
        placed: set[object] = set()
        flawed = {}
        for ring, plan in sorted(view.plans.items()):
            workers = {spec.worker for spec in plan.stages}
            if flaw(plan, self._layers) or workers & placed:
                flawed[ring] = Plan(ring, latest, latest, stages=(), capacity_pages=0)
            else:
                placed |= workers
        return replace(view, plans=view.plans | flawed) if flawed else view
