# H65: A schema could stop a stage for 13 s

State: mended. That work is counted, bounded or not done.

## How it showed

Three new attacks, each from four connections, beside another tenant's 24 streams:

| `python -m tools attack` | the schema | the other tenant |
|---|---|---|
| `huge-numbers` | 400 branches refer to 120 integers of 4,000 digits | Only 2 streams were served whole, after a gap of 13 s. A stage was replaced. |
| `unicode-classes` | 45 spellings of classes such as `\p{Letter}` | a gap of 3.7 s |
| `long-addresses` | 20,000 `$id`s under one of 2,000 characters | a gap of 2.1 s |

## Cause

The recognizer counts its own work, so whatever it does not count has no bound. Each integer became a `Decimal`, by the square of its length, before it was found too long.
A class takes 40 ms to look up, and was charged 4. And references were indexed before any meter ran. A gateway's limit on time did not help: it unfolds only a schema's top, and allows seconds.

## Fix

An integer's size is tested first. Indexing has a budget of its own, and long keys and numbers are charged by their length.
A schema has at most 8 properties of characters looked up. Further patterns are left to the final check (`grammar/schema/patterns.py`).

We then crossed 35 large operands with 6 ways to refer to each many times, and drove each schema by refusals. The slowest call took 0.55 s, on a busy machine, and ended with an error.

## Test

The three attacks, and in `tests/grammar/test_bounds.py` the cases `many long addresses`, `many empty schemas` and `many long keys in unions`, and its last two tests.

## Cost

A schema of over 40,000 subschemas gets a 400. No clock stands behind the count, so work that is missed again would again stop a stage.
