# D753: the simulator's healing missed a worker that had yet to hear that it must drain

State: mended

## How it showed

Seeds 30001072, 30001307 and 30001345 never had every ring whole again.

## Cause

Healing restarts each worker that is draining. One that had been asked a moment before began only afterwards, and with no spare it rightly stayed so.

## Fix

Healing also restarts a worker that has been asked. No limit or fault changed.

## Test

`test_a_drain_that_is_asked_for_just_before_the_healing_is_healed_too`.

## Cost

None.
