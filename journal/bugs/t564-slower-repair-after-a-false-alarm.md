# T564: After a false alarm, a lost stage is replaced later

State: partly mended

## How it showed

It was the admitted cost of [H11](h11-needless-repairs.md). For a minute after a false alarm a silence must last 0.5 to 2.5 s longer, so a gap can pass P41's 2.5 s.

## Cause

The planner waited for every suspect, in case it had only paused.

## Fix

A pause closes no link. So a worker that is unheard, and whose link has closed, is replaced as soon as ever. That covers a kill and a crash.

A machine that loses power or is cut off looks just like one that pauses. For those, P41 and the promise that a needless repair is not repeated cannot both hold. We kept the second:
without it, pausing machines cost 13 repairs in 150 s.

The two bounds exclude each other. P335 says that a silence must then last up to 2.5 s longer than usual before a repair begins. P41 allows 2.5 s for the whole gap, which also holds the usual wait and the repair.
Only something that serves during the silence could keep both, and that is a twin: `--standby`.

## Test

`test_a_stage_that_is_killed_is_replaced_as_soon_as_ever_though_it_has_caused_false_alarms`. The same for a power cut is expected to fail, in `tests/known_issues/test_time.py`.

## Cost

None was seen.
