# F6: Short answers after cached prompts were slower with a head or a sibling

State: mended. A drafter reads only as much of a prompt as speculation has funds for.

## How it showed

In virtual time: 0.75 of off with a good head, and 0.86 to 0.92 with a sibling that is never right. Found in the review of `bdec4ca`.

## Cause

A head's lead-in of 256 rows, and a sibling's reading of the prompt, had no price.

## Fix

[The ledger](../ledger.md) counts every pass of the drafter, and its taps on the links. Reading may take three tenths of the funds, which all streams share.

## Test

`tests/simulator/test_speculation_budget.py` has both cases. `tests/simulator/test_floor_at_random.py` draws the drafter, its hit rate, the texts, the stages, the
links, the cache and the lengths, and holds the median, the slowest and the total to 0.95.

## Cost

Until speculation has saved something, a drafter reads less of each prompt: for short answers and many streams, a sibling only its last 16 tokens, and a
head perhaps none. A trained drafter will then be right less often at first. We could not measure by how much, having none.

The three misses on four machines, in `docs/drafters.md`, have been run again only in virtual time, as cases of `tests/simulator/floor.py` at an 8B's costs, with its `CONTEXT` raised:

| on over off | median | slowest | on machines, before |
|---|---|---|---|
| A head that is never right, 32 streams | 1.03 | 1.03 | 0.92 |
| A head at 0.75 after 12,000 tokens, 32 streams | 1.21 | 1.52 | 0.96, and 0.86 for the slowest (the 35B) |
| A sibling at 0.75 after 12,000 tokens, 8 streams | 1.85 | 1.75 | 0.92 |

Virtual time charges nothing for a long context or for experts, so the last two are too kind.
