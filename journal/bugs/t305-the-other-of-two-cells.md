# T305: When one of two cells is lost, the other keeps 0.54 of its speed for 2 s

State: open

## How it showed

In virtual time: `python -m experiments.cells.loss 2 76 400`. P105 asks for 0.9. With seven cells the others keep that.

## Cause

The survivor prefills all the lost cell's streams at once. Its steps grow, and so does every stream's trip.

## Fix

None was found. Putting the survivor's own streams first changed nothing: 0.54. Steps of 16 rows kept 0.92, but lost streams were still waiting when the run ended after 6 s, where now all are back in 1.4.
P105 also bounds that stall, by 5 s and 1.3 times the work. Where the work is more than a few seconds, that takes most of the survivor's time, so with two cells both cannot hold. We kept the short stall.

## Test

`test_the_other_of_two_cells_keeps_nine_tenths_of_its_speed_when_one_is_lost` is expected to fail.

## The rest of that find

| | |
|---|---|
| Late refusals (P69, P71) | [T568](t568-late-refusals-on-full-cores.md), mended |
| Conversations left their pages on full cores (P112) | The audit's `conversations` computed at most 1.04 rows for each new token, on four cores that were 97% busy. [T45](t45-turns-left-their-pages.md) had mended four causes. Short ones are [T563](t563-short-conversations-leave-their-pages.md). |
| Weights of 4 and 1 got tokens at 1.1 to 1, with 100 clients each (P114) | A ring of the toy runs 200 streams at once, so nobody waits, and P114 is about those who do. That was not run again. Weights under 1 were [T562](t562-weights-under-one.md). |
