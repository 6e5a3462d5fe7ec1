"""The floor under the slowest streams: none may run much slower than with speculation off, for others' gain.

Drafts lengthen every stream's trip, and a stream whose own are wrong gets nothing for it. The ledger knows
each stream's *lead* over speculation off. A stream's *debt* is the share that it has used of what it may
lose. As the greatest debt nears one, a charge is added to the price of drafts. Streams that are nearly as
deep in debt do not pay it while their own drafts are of use, or they could never *catch up*.

What must always hold: nothing is charged unless a stream is behind, and past a debt of one all streams pay.
See journal/ledger.md.
"""

import heapq
from collections.abc import Sequence

# The promise is 0.95. The rest is for errors in what the costs are taken to be.
_TOKEN_SLACK = 0.015  # Each token may take this much longer than with speculation off...
_ANSWER_SLACK = 0.015  # ...and a run of bad luck may cost this share of a whole answer.
# A drafter's costs come before its gains. So while a stream's drafts may be of use, it is lent this share of
# the time that it has to come.
_LOAN = 0.025
_STEEPNESS = 4  # The charge is this power of the debt...
_MAX_CHARGE = 16.0  # ...up to this, which no boost overcomes.
_STREAMS_FOR_ONE_SPARED = 100  # The promise is of the slowest 1%.


def debt(lead_s: float, age_s: float, answer_s: float, promising_s: float, *, speculates: bool) -> float:
    """`promising_s` is the time to come in which its drafts may be of use. Negative if it is ahead.

    One that asks for no speculation will have no good luck, so it begins with nothing to spend.
    """
    return (not speculates) - (lead_s + _TOKEN_SLACK * age_s) / (_ANSWER_SLACK * answer_s + _LOAN * promising_s)


def charge_for(debts: Sequence[float]) -> float:
    """What to add to the price of a draft."""
    spared = (len(debts) - 1) // _STREAMS_FOR_ONE_SPARED
    return min(max(heapq.nlargest(spared + 1, debts)[-1], 0) ** _STEEPNESS, _MAX_CHARGE)


def may_catch_up(own_debt: float, charge: float) -> bool:
    return min(own_debt, 1) > charge
