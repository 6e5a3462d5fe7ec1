# F12: A good sibling was rested when many streams came at once

State: mended in virtual time. A sibling reads whole texts, a few in each trip, and a proven one is lent the cost of its start.

## How it showed

32 streams of SmolLM2-1.7B ran at 0.93 to 1.0 of off with the 360M, which was right 0.74 to 0.88 of the time. Found at `744b338`.

## Cause

The first few passes spent the ledger's funds on reading a part of every text. Drafts were then rationed to two a step, which could not repay a pass.

## Fix

[The journal](../mending-the-guards.md) has each change, and the designs that lost.

## Test

`tests/simulator/test_sibling_under_load.py` has both siblings, at good hit rates and poor ones.

## Cost

A proven drafter whose start is never repaid costs the average stream up to 4%, where it was 2%. One that could gain under about a quarter may still be rested.
