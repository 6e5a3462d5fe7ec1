# T46: After a false alarm, a busy ring did not go home while any machine kept pausing

State: mended

## How it showed

In virtual time, a stage whose machine had paused for 2.5 s was still away after P47's 60 s.

## Cause

A busy ring waited for a minute with no short silence anywhere in the cluster.

## Fix

It waits for 30 s with none in the city that it would go to.

## Test

`test_a_busy_ring_goes_home_within_a_minute_of_a_false_alarm`.

## Cost

None measured. A machine that loses its stage to a third false alarm within an hour is still passed over for 160 s.
