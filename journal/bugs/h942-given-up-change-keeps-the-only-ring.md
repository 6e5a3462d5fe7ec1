# H942: A change that was given up kept the only ring's machines

State: mended

## How it showed

An independent test of the operator's tools found it. The new model's worker kept stopping, so the change was given up. A request had come during the pause, and nothing was served for twelve minutes (P270).

## Cause

A cancelled pool stays until its streams end. Those waited for a ring that never came, and each restart of the worker renewed their hope.

## Fix

A cancelled pool with no ring ends once the pool that its machines would go to has had none for 25 s.

## Test

`test_requests_that_wait_for_a_pool_that_was_given_up_do_not_keep_its_machines`.

## Cost

The requests that waited for it fail, even if it was only slow to load.
