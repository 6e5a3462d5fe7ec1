# T46: After a false alarm, a busy ring did not go home while any machine kept pausing

State: mended

## How it showed

In virtual time, a stage whose machine had paused for 2.5 s was still away after P47's 60 s.

## Cause

A busy ring waited for a minute with no short silence anywhere in the cluster. And each false alarm made a machine wait four times as long for its stage, so the third took 160 s.
The audit's `cities-brief` showed that on real processes.

## Fix

It waits for 30 s with none in the city that it would go to. A machine waits at most 40 s from its last pause.

## Test

`test_a_busy_ring_goes_home_within_a_minute_of_a_false_alarm` and `test_a_stage_goes_home_within_a_minute_however_many_false_alarms_there_have_been`.

## Cost

A machine whose pauses are over 40 s apart gets its stage back each time, so each pause that outlasts the longer wait costs a repair and a handover.
One that has also been replaced as a straggler keeps a straggler's wait.
