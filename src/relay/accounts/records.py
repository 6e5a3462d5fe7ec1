"""The record of one request, which never has any of its text. No I/O."""

from collections.abc import Iterable
from datetime import datetime

from msgspec import Struct
from msgspec.structs import replace

COMPLETE = "complete"
UNFINISHED = "unfinished"  # It is still open, or its front was lost.


class RequestRecord(Struct, frozen=True, kw_only=True):
    """Times are from its arrival, and are null for what never happened."""

    request_id: str
    serial: str
    arrived: datetime
    tenant: str | None  # None without a valid key.
    key: str | None  # The key's id.
    model: str
    path: str | None = None
    status: int | None = None
    outcome: str = UNFINISHED  # Or `complete`, `disconnected`, or its error's code.
    queued_s: float | None = None
    first_token_s: float | None = None
    duration_s: float | None = None
    prompt_tokens: int = 0
    cached_tokens: int = 0
    output_tokens: int = 0
    resumed_tokens: int = 0
    generated_tokens: int = 0  # By the coordinators' own count. A few may follow a stop string, or a hang-up.
    accepted_drafts: int = 0
    recoveries: int = 0  # On another ring, or through another coordinator.
    carried: int = 0  # Those of them that were through another coordinator.
    front: str = ""  # Its URL.
    gateways: tuple[str, ...] = ()
    rings: tuple[int, ...] = ()


class Part(Struct, frozen=True):
    """What one coordinator knows. Its `recoveries` are only those on rings."""

    since: datetime  # When it first heard of the request.
    record: RequestRecord


def combined(parts: Iterable[Part]) -> list[RequestRecord]:
    """One for each request, the latest first."""
    by_serial: dict[str, list[RequestRecord]] = {}
    for part in sorted(parts, key=lambda each: each.since):
        by_serial.setdefault(part.record.serial, []).append(part.record)
    return sorted(map(_whole, by_serial.values()), key=lambda each: each.arrived, reverse=True)


def _whole(parts: list[RequestRecord]) -> RequestRecord:
    last = max(parts, key=lambda each: (each.outcome != UNFINISHED, each.tenant is not None))
    furthest = max(parts, key=lambda each: (each.output_tokens, each.prompt_tokens))
    return replace(
        last,
        prompt_tokens=furthest.prompt_tokens,
        cached_tokens=furthest.cached_tokens,
        output_tokens=furthest.output_tokens,
        generated_tokens=sum(each.generated_tokens for each in parts),
        accepted_drafts=sum(each.accepted_drafts for each in parts),
        recoveries=last.carried + sum(each.recoveries for each in parts),
        gateways=tuple(dict.fromkeys(name for each in parts for name in each.gateways)),
        rings=tuple(dict.fromkeys(ring for each in parts for ring in each.rings)),
    )
