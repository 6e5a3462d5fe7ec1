"""Bounded types for the fields of messages. msgspec checks the bounds as it decodes a frame."""

from collections.abc import Iterable
from typing import Annotated

from msgspec import Meta

MAX_SECONDS = 1e12
MAX_STAGES = 1024

Count = Annotated[int, Meta(ge=0, lt=2**31)]
Id = Annotated[int, Meta(ge=0, le=2**63 - 1)]
Seconds = Annotated[float, Meta(ge=0, le=MAX_SECONDS)]
Share = Annotated[float, Meta(ge=0, le=1)]
Name = Annotated[str, Meta(max_length=300)]  # Of a node or a site; or an address.
Text = Annotated[str, Meta(max_length=1000)]
Tokens = tuple[Count, ...]
PageKeys = tuple[Annotated[bytes, Meta(max_length=32)], ...]  # A stage lengthens some, and passes them on.


def offsets_within(offsets: Iterable[int], start: int, count: int) -> tuple[int, ...]:
    """Those that belong to the `count` tokens from offset `start` on."""
    return tuple([each for each in offsets if start <= each < start + count])
