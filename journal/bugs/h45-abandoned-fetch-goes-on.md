# H45: A returning gateway's abandoned fetch went on beside the next

State: mended

## How it showed

Found by a developer who read H42's fix. It was shown by a test, and not on a cluster.

## Cause

A gateway that returns without its files fetches them in a task of its own. When a later model made it give up, the wait was cancelled but not the task.
So the first fetch could go on, and write among the files of the fetch that replaced it.

## Fix

However `copy_latest` ends, it cancels its fetch and waits for it.

## Test

`test_a_fetch_that_is_given_up_does_not_go_on_among_the_next_files` in `tests/agent/test_model_changes.py`.

## Cost

None.
