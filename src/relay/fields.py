"""Bounded types for the fields of messages. msgspec checks the bounds as it decodes a frame."""

from typing import Annotated

from msgspec import Meta

MAX_SECONDS = 1e12

Count = Annotated[int, Meta(ge=0, lt=2**31)]
Id = Annotated[int, Meta(ge=0, le=2**63 - 1)]
Seconds = Annotated[float, Meta(ge=0, le=MAX_SECONDS)]
Chance = Annotated[float, Meta(ge=0, le=1)]
Tokens = tuple[Count, ...]
