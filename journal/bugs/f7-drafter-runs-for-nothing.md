# F7: A middling drafter slowed a busy ring

State: mended. Speculation stops when it has cost more time than it has saved.

## How it showed

24 streams over short links ran at 0.85 of off, in virtual time. Found in the review of `bdec4ca`.

## Cause

It ran on every token, charged 0.3 of its cost, although hardly any of its drafts were sent.

## Fix

[The ledger](../ledger.md) counts its whole cost against what right drafts have saved. When the funds are spent there are no drafts, no passes, no noting and no
taps. For three trips after that, steps are cut evenly, since streams that had waited behind the drafter stayed bunched, and slow.

## Test

`test_a_middling_drafter_keeps_up_on_a_busy_ring` in `tests/simulator/test_speculation_budget.py`, and `tests/simulator/test_floor_at_random.py`.

## Cost

Speculation may stop where it would have gained up to a fifth. `steady` on `lan` [loses a tenth of its median, and an eighth of its total](../ledger.md#what-it-costs).
