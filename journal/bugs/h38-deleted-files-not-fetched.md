# H38: Fetched files that were deleted under a joiner were never fetched again

State: mended

## How it showed

Found by a tester of the operator's tools. After `files` was removed from a running joiner's state folder, its worker's next start failed, and so did every later one (P92).

## Cause

The files were checked only as the agent started, and for a new spec.

## Fix

They are checked, and mended, whenever a node of that machine fails.

## Test

`test_files_that_are_deleted_under_a_worker_are_fetched_again`, in `tests/agent/test_model_changes.py`.

## Cost

A joined gateway reads its whole copy of the model after such a failure, beside the restart.
