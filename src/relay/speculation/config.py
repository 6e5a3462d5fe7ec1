"""The `--speculation` option, and the draft policy that each of its values stands for."""

import re
from typing import Literal, NamedTuple

from relay.errors import UserError
from relay.speculation.interface import Drafter
from relay.speculation.tree.budget import DraftBudget, DraftPolicy, FixedDepth

MAX_FIXED_DEPTH = 64


class SpeculationConfig(NamedTuple):
    mode: Literal["adaptive", "off", "fixed"] = "adaptive"
    depth: int | None = None  # If fixed.

    def policy(self, drafter: Drafter | None, layers: float) -> DraftPolicy | None:
        """The policy for a ring whose slowest stage costs as much as `layers` layers.

        None if speculation is off.
        """
        if self.depth:
            return FixedDepth(self.depth)
        if self.mode == "off":
            return None
        if not drafter:
            return DraftBudget(None)
        return DraftBudget(drafter.draft_share / layers, drafter.note_share / layers, drafter.levels_ahead)

    def describe(self, drafter: Drafter | None) -> str:
        if self.mode != "adaptive":
            return "none, as speculation is off" if self.mode == "off" else "n-grams, at a fixed depth"
        return drafter.description if drafter else "n-grams only"

    @classmethod
    def parse(cls, text: str) -> "SpeculationConfig":
        if text == "adaptive":
            return cls("adaptive")
        if text in ("off", "fixed:0"):
            return cls("off")
        if (fixed := re.fullmatch(r"fixed:([0-9]+)", text)) and 0 < int(fixed[1]) <= MAX_FIXED_DEPTH:
            return cls("fixed", int(fixed[1]))
        raise UserError(
            f"speculation is adaptive, off or fixed:N with N up to {MAX_FIXED_DEPTH}, not {text!r}"
        )
