# H306: A stage that was lost just after a switch gave 503s

State: mended

## How it showed

An independent test of changes to a running cluster found it. A third of 150 requests were refused, over 7 to 11 s.

## Cause

The new ring's spares were still restarting, and a front refuses at once for a ring that cannot be repaired.

## Fix

During a change, and for `--stall-s` after it, a front holds new requests for such a ring, as it does for one that is coming up.
At first that was 15 s, and on one core, where spares took longer, 140 of 146 requests still failed.

## Test

`test_requests_wait_for_a_new_ring_that_loses_a_stage_before_it_has_spares`, and the next.

## Cost

The pause remains. If no machine comes, those requests fail after `--stall-s`, and not at once.
