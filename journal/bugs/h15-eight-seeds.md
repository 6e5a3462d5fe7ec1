# H15: Eight of the simulator's seeds failed, and the rest could not have seen a starved request

State: mended. The eight pass, and a liveness mode bounds every wait. Seeds 0 to 9,999 have not all been run again.

## How it showed

| seeds | how |
|---|---|
| 2549, 7586, 8542, 9649 | A cache of 12 pages did not get through its queue in the run's 300 s. |
| 4608, 6824 | A hung stage was kept for 46 s, and requests were refused meanwhile. |
| 5324, 8727 | They provoked no reject. |

## Cause

The first four were partly [H1](h1-large-request-starves.md). Besides, even a request for six tokens had to have 96 slots for drafts, so the ring ran one at a time.
The watchdog allowed any task ten steps of 256 rows.

The last two were the test's fault. A run that is too full to draft is played again with fixed drafts, and must then see a reject. But it was judged full
by one last look. A ring of one stage is full whenever it has a stream, and idle between them.

## Fix

A request needs no slot past its last token to start, and a cache that is nearly full grants none. The watchdog goes by the rows that the layers are running,
weighted by their context. A ring of one stage counts as priced out if it has been seen full and has sent at most one draft for a hundred tokens. The rule for
longer rings is unchanged. We first gave those runs requests one at a time, to leave room for drafts: one stream still filled the stage.

`python -m tools simulate --liveness` breaks machines for good, and heals only enough for one ring and some gateways. A ring must form in 45 s. Then, under chats and large
requests that do not fit beside them, no stream may fail or wait 45 s for a token. Its machines differ in cache, but its weights take no memory, so it does not try the split.
No ring may be repaired more than twice meanwhile. From seed 10,000 a run also gets a fault that kills nobody and never ends: pauses, a longer route, a slow path or a slow stage.

## Test

`tests/simulator/test_seeds.py` has the eight, and eight seeds of the liveness mode. `test_a_slow_stage_that_hangs_in_a_small_step_is_stopped_as_soon_as_a_quick_one`.

## Cost

With under 32 pages free, draft trees have no room for branches near the end of an answer.

## Attempts to break it

The excuse for a lone stage was too wide. With a planted price that allows no draft at all, seed 5324 still passed, since a lone stage is always full at some time.
Now only a lone stage with the dearest rows has that excuse, and the others have the old rule. Any lone stage that is excused must also see a reject when its
rows are made cheap, with no excuse at all. `test_a_lone_stage_that_would_never_draft_is_not_excused_for_being_full` plants that bug.

New seeds of the liveness mode found [two more ways](h10-rings-left-unmended.md#attempts-to-break-it) for a ring to stay down.
