"""Which pools' models must not be served, and why, as the roster notes it. No I/O.

An earlier release may have stored a model that this one refuses. Often only the gateway that was given its
files can tell, so the other machines hear it from the roster. A note is about one model's tokens: it holds
through a change of settings, and not for a model that replaces this one.
"""

from relay.cluster.catalog import TOKENS_DIGITS, Catalog, Pool
from relay.cluster.settings import noting


def refusal_of(pool: Pool, catalog: Catalog) -> str:
    """Empty if there is none."""
    return _latest_note(pool, catalog).removeprefix(_prefix(pool))


def stamp_of_verdict(pool: Pool, catalog: Catalog) -> int:
    """0 if no gateway has noted one, for the model or against it."""
    return catalog.settings.stamp_of(_latest_note(pool, catalog))


def refusing(pool: Pool, why: str, stamp: int) -> Catalog:
    """Returns a change, to be merged. An empty reason takes a refusal back."""
    return Catalog(settings=noting([_prefix(pool) + why], stamp))


def _latest_note(pool: Pool, catalog: Catalog) -> str:
    prefix, settings = _prefix(pool), catalog.settings
    notes = sorted(note for note in settings.notes if note.startswith(prefix))
    return max(notes, key=settings.stamp_of, default="")


def _prefix(pool: Pool) -> str:
    return f"refused {pool.lineage} {pool.spec[:TOKENS_DIGITS]} "
