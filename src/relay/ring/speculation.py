"""The `--speculation` setting."""

import re
from typing import Literal, NamedTuple

from relay.ring.cache import Cache
from relay.ring.drafting.budget import Budget
from relay.ring.drafting.fixed import Fixed
from relay.ring.drafting.proposer import Proposer
from relay.ring.token_budget import TokenBudget
from relay.speculation.interface import EarlyHead

MAX_FIXED_DEPTH = 64


class Speculation(NamedTuple):
    mode: Literal["adaptive", "off", "fixed"] = "adaptive"
    depth: int | None = None  # If fixed.

    def proposer(self, cache: Cache, early_head: EarlyHead | None, pace: TokenBudget) -> Proposer:
        if self.depth:
            return Fixed(self.depth)
        return Budget(pace, cache, early_head) if self.mode == "adaptive" else Proposer()

    @classmethod
    def parse(cls, text: str) -> "Speculation":
        if text == "adaptive":
            return cls("adaptive")
        if text in ("off", "fixed:0"):
            return cls("off")
        if (fixed := re.fullmatch(r"fixed:([0-9]+)", text)) and 0 < int(fixed[1]) <= MAX_FIXED_DEPTH:
            return cls("fixed", int(fixed[1]))
        raise ValueError(
            f"speculation is adaptive, off or fixed:N with N up to {MAX_FIXED_DEPTH}, not {text!r}"
        )
