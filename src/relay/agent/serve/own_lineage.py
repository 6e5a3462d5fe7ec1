"""Which of a cluster's models the flags of `relay serve` are for. The cluster notes that for each MODEL."""

from typing import NamedTuple

from relay.agent.serve.spellings import place_of
from relay.cluster.catalog import Catalog
from relay.control.changes import precedence


class _Use(NamedTuple):
    stamp: int
    lineage: int
    model: str = ""


def own_lineage(model: str, catalog: Catalog) -> int:
    """That which this MODEL was last for. A new one is for the same as the last start's."""
    uses = _uses(catalog)
    last = precedence.last_of_serve(catalog) or next(iter(catalog.wanted.values()), None)
    known = [each for each in uses if place_of(each.model) == place_of(model)]
    return max(known or [*uses, _Use(last.stamp, last.lineage) if last else _Use(0, 0)]).lineage


def with_use(model: str, lineage: int, catalog: Catalog) -> Catalog:
    last = max(_uses(catalog), default=_Use(0, 0))
    if (last.lineage, last.model) == (lineage, model):
        return catalog
    note = precedence.seen({"lineage": f"{lineage} {model}"}, catalog.last_stamp + 1)
    return catalog.merge(Catalog(settings=note))


def _uses(catalog: Catalog) -> list[_Use]:
    notes = (
        (stamp, *text.partition(" ")) for text, stamp in precedence.values_seen("lineage", catalog).items()
    )
    return [_Use(stamp, int(lineage), model) for stamp, lineage, _, model in notes]
