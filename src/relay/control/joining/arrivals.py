"""Which of the lines that Relay wrote into `api-keys` the author of a later text had before them. No I/O.

An editor that was open meanwhile saves a text without those lines, and so does an operator who deletes them.
So Relay writes a version line along with them: the second keeps it, and the first never had it.
A file that Relay creates has one from the start, so that an editor's text is not taken for one written whole.
"""

from collections.abc import Mapping, Sequence

from msgspec import Struct

from relay.control.joining.keyring import BYTE_ORDER_MARK, short_digest

VERSION = "# Keep this line when you edit. It tells Relay that you began from version "


class Arrival(Struct, frozen=True):
    """What Relay wrote in at one time."""

    version: str  # Empty if it left no earlier key, so that an earlier text shows its age by a deleted one.
    lines: frozenset[str]  # Digests of each new key, and of the whole line of one that changed its tenant.

    @classmethod
    def between(cls, before: Mapping[str, str], after: Mapping[str, str], version: str) -> "Arrival":
        changed = ((key, tenant) for key, tenant in after.items() if before.get(key) != tenant)
        lines = (f"{key} {tenant}" if key in before else key for key, tenant in changed)
        return cls(version, frozenset(map(short_digest, lines)))


def version_in(text: str) -> str:
    lines = [line for line in _lines(text) if line.startswith(VERSION)]
    return lines[-1].removeprefix(VERSION).strip() if lines else ""


def with_version(text: str, version: str) -> str:
    lines = [line for line in _lines(text) if not line.startswith(VERSION)]
    return "".join(line + "\n" for line in [*lines, VERSION + version]) if version else text


def unseen_by(arrivals: Sequence[Arrival], keys: Mapping[str, str], version: str) -> tuple[Arrival, ...]:
    """Those after the last of which a text with these keys and this version shows any trace."""
    lines = {digest for line in keys.items() for digest in _digests(*line)}
    traced = [n for n, each in enumerate(arrivals, 1) if each.lines & lines or each.version == version != ""]
    return tuple(arrivals[max(traced, default=0) :])


def brought_by(arrivals: Sequence[Arrival], keys: Mapping[str, str]) -> dict[str, str]:
    lines = {digest for each in arrivals for digest in each.lines}
    return {key: tenant for key, tenant in keys.items() if lines and lines & _digests(key, tenant)}


def _lines(text: str) -> list[str]:
    return text.removeprefix(BYTE_ORDER_MARK).splitlines()


def _digests(key: str, tenant: str) -> set[str]:
    return {short_digest(key), short_digest(f"{key} {tenant}")}
