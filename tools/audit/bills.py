"""What `relay usage` may say of each tenant, by what its clients were told (P113). It does no I/O.

Each attempt is billed by itself, and the tokens that it resumes are input. One that was completed counts exactly as its
`usage` said, and one that failed for the prefix in its error. Any other counts at most once and whole, and at least for
the tokens that its client had. A fault excuses only what was told in its last `forgets_s`.
"""

import collections
import math

from replies import Reading, parts_of

FIELDS = "requests", "prompt_tokens", "cached_tokens", "output_tokens"
CRASH_S, LOST_DISK_S = 1, 10
STRIKE_S = 0.3  # A fault's time is noted just before the harm is done.


def may_count(reading: Reading) -> bool:
    return reading.end != "refused" and "ConnectorError" not in reading.attempt.get("why", "")


def safe_until(reading: Reading, faults: list[dict]) -> float:
    """What its client was told before this time must have been counted. A `usage` tells the whole count afresh."""
    earliest = reading.attempt["ended" if reading.end == "complete" else "sent"]
    horizons = (each["at"] - each.get("forgets_s", CRASH_S) for each in faults if earliest <= each["at"] + STRIKE_S)
    return min(horizons, default=math.inf)


def new_tokens_in_error(reading: Reading) -> int:
    prefixes = ((part["committed"] or {}).get("token_ids", ()) for part in parts_of(reading.error))
    return max(sum(map(len, prefixes)) - reading.resumed_tokens, 0)


def least(reading: Reading, until: float) -> tuple:
    is_safe = reading.attempt["ended"] < until
    if reading.end == "complete" and is_safe:
        return 1, reading.prompt_tokens, reading.cached_tokens or 0, reading.output_tokens
    held = sum(count for at, count in reading.arrivals if at < until)
    if reading.end == "error" and is_safe:
        held = new_tokens_in_error(reading)
    return (1, 1 + reading.resumed_tokens, 0, held) if held else (0, 0, 0, 0)


def most(reading: Reading, true: Reading | None) -> tuple:
    if reading.end == "complete":
        cached = reading.prompt_tokens if reading.cached_tokens is None else reading.cached_tokens
        return 1, reading.prompt_tokens, cached, reading.output_tokens
    prompt = output = math.inf  # The true answer may be unknown, or an error, which has no `usage`.
    if true and true.prompt_tokens:
        prompt = true.prompt_tokens - true.resumed_tokens + reading.resumed_tokens
    if true and true.output_tokens is not None:
        output = true.output_tokens + true.resumed_tokens - reading.resumed_tokens
    if reading.end == "error" and not (output := new_tokens_in_error(reading)):
        return 0, 0, 0, 0
    return 1, prompt, prompt, output


def compare(usage: dict, outcomes: list, faults: list[dict]):
    """Yields, for each tenant, whether its usage is right, and the evidence."""
    lows, highs, said = (collections.defaultdict(collections.Counter) for _ in range(3))
    for row in usage["rows"]:
        said[row["tenant"]].update({name: row.get(name, 0) for name in FIELDS})
    for outcome in outcomes:
        tenant = outcome.request["body"]["user"]
        for each in filter(may_count, outcome.attempts):
            if each.attempt["sent"] >= usage["until"]:
                continue
            if usage["is_idle"] or (each.end == "complete" and each.attempt["ended"] < usage["at"]):
                lows[tenant].update(dict(zip(FIELDS, least(each, safe_until(each, faults)))))
            highs[tenant].update(dict(zip(FIELDS, most(each, outcome.true))))
    for tenant in sorted({*highs, *said} - {""}):  # Requests outside the record name no tenant.
        low, high, found = lows[tenant], highs[tenant], said[tenant]
        wrong = [name for name in FIELDS if not low[name] <= found[name] <= high[name]]
        figures = "; ".join(f"{found[name]} {name}, for {low[name]} to {high[name]}" for name in wrong)
        yield not wrong, f"{usage['gateway']} gives {tenant} {figures}"
