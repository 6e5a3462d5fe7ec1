"""What `relay usage` may say of each tenant, by what its clients were told (P113). It does no I/O.

An *answer* is an attempt, with those that resumed it. One that was completed counts exactly as its `usage` said. Any
other counts at most once and whole, and at least for the tokens that its client had. A fault excuses only what was
told in its last `forgets_s`.
"""

import collections
import math

from replies import Reading

FIELDS = "requests", "prompt_tokens", "cached_tokens", "output_tokens"
CRASH_S, LOST_DISK_S = 1, 10
STRIKE_S = 0.3  # A fault's time is noted just before the harm is done.


def answers(attempts: list[Reading]) -> list[list[Reading]]:
    found: list[list[Reading]] = []
    for each in attempts:
        if not (found and each.attempt["resume"]):
            found.append([])
        found[-1] += [each] * (each.end != "refused" and "ConnectorError" not in each.attempt.get("why", ""))
    return list(filter(None, found))


def safe_until(answer: list[Reading], faults: list[dict]) -> float:
    """What its client was told before this time must have been counted."""
    sent, ended = answer[0].attempt["sent"], answer[-1].attempt["ended"]
    earliest = ended if answer[-1].end == "complete" else sent  # A `usage` tells the whole count afresh.
    horizons = (each["at"] - each.get("forgets_s", CRASH_S) for each in faults if earliest <= each["at"] + STRIKE_S)
    return min(horizons, default=math.inf)


def least(answer: list[Reading], until: float) -> tuple:
    last = answer[-1]
    if last.end == "complete" and last.attempt["ended"] < until:
        return 1, last.prompt_tokens, last.cached_tokens or 0, last.output_tokens
    held = sum(count for each in answer for at, count in each.arrivals if at < until)
    return int(held > 0), int(held > 0), 0, held


def most(answer: list[Reading], true: Reading | None) -> tuple:
    whole = answer[-1] if answer[-1].end == "complete" else true
    if not whole:  # It had no word at all, so it was compared with nothing.
        return 1, math.inf, math.inf, math.inf
    prompt = whole.prompt_tokens or math.inf
    knows_cached = answer == [whole] and whole.cached_tokens is not None
    output = math.inf if whole.output_tokens is None else whole.output_tokens  # An error has no `usage`.
    return 1, prompt, whole.cached_tokens if knows_cached else prompt, output


def compare(usage: dict, outcomes: list, faults: list[dict]):
    """Yields, for each tenant, whether its usage is right, and the evidence."""
    lows, highs, said = (collections.defaultdict(collections.Counter) for _ in range(3))
    for row in usage["rows"]:
        said[row["tenant"]].update({name: row.get(name, 0) for name in FIELDS})
    for outcome in outcomes:
        tenant = outcome.request["body"]["user"]
        for answer in (each for each in answers(outcome.attempts) if each[0].attempt["sent"] < usage["until"]):
            is_told = answer[-1].end == "complete" and answer[-1].attempt["ended"] < usage["at"]
            if is_told or usage["is_idle"]:
                lows[tenant].update(dict(zip(FIELDS, least(answer, safe_until(answer, faults)))))
            highs[tenant].update(dict(zip(FIELDS, most(answer, outcome.true))))
    for tenant in sorted({*highs, *said} - {""}):  # Requests outside the record name no tenant.
        low, high, found = lows[tenant], highs[tenant], said[tenant]
        wrong = [name for name in FIELDS if not low[name] <= found[name] <= high[name]]
        figures = "; ".join(f"{found[name]} {name}, for {low[name]} to {high[name]}" for name in wrong)
        yield not wrong, f"{usage['gateway']} gives {tenant} {figures}"
