# S1480: A worker that saw an abandoned upgrade undid later edits of 0.3's keys

State: mended

## How it showed

In a second reading of the tests that 0.7 had deleted. It was never released.
A cluster of 0.3 is upgraded to 0.5 or 0.6, goes back, has its keys file edited, and is upgraded to 0.7. Once a worker's sealed copy was merged, the deleted key was in use again, and the added one was lost.

## Cause

The worker still holds the time at which the first upgrade closed the lists, and a list of a later date counts as a stray machine's.
The rule for this was deleted with the code for going back. But it reads stored state, which must still open whole.

## Fix

`Keyring.from_worker` is back: a worker's closing does not count if the gateway's list is later.

## Test

`test_a_worker_that_saw_an_abandoned_upgrade_does_not_undo_later_edits_under_0_3`, in `tests/agent/test_old_keys.py`.

## Cost

None.
