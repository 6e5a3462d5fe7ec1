"""Names what makes a draft expensive, for `relay status`. It reads the token budget, and decides nothing."""

from relay.ring.messages import DraftLimit
from relay.ring.scheduling.token_budget import TokenBudget

_NEGLIGIBLE_PRICE = 0.05  # A draft that is less likely than this adds next to nothing to a stream's speed.


def largest_part_of_price(budget: TokenBudget, waiting_s: float, charge: float, now_s: float) -> DraftLimit:
    """When committed rows must wait `waiting_s`, and the slowdown guard adds its `charge`."""
    if budget.is_taking_over(now_s):
        return "takeover"
    base = budget.price(0, now_s)  # For the bottleneck's load, and the queue before it.
    bottleneck: DraftLimit = "links" if budget.links_are_slowest else "load"
    parts: dict[DraftLimit, float] = {
        "slow_start" if budget.slow_start_price(now_s) >= base else bottleneck: base,
        "prompts": budget.price(waiting_s, now_s) - base,
        "floor": charge,
    }
    return max(parts, key=parts.__getitem__) if sum(parts.values()) >= _NEGLIGIBLE_PRICE else "none"
