# L5: After two weeks of serving, a restart deleted the worker's own weights

State: mended. A packed file's time says when it was last in use, and nothing is deleted before its replacement is whole.

## How it showed

A stage whose files were 15 days old was restarted. It deleted them all, and fetched them again, which takes 45 minutes for 100 GB.

## Cause

A file's time was set only when it was mapped, and loading swept before it mapped. Two relatives were found by reading. A change of model
deleted the old files first. And a joiner gave up what it had fetched of a layer before the packed copy was synced.

## Fix

A process knows which files it has mapped, and a sweep renews their times. A worker sweeps each hour, and not at its start; loading sweeps
only if the disk is short of room. Packed files are written by `durable.replacing`, which syncs them.

A joiner's folder is now named for all of the spec's files but the drafter. Those that it already has are linked into the new folder, and the
old one goes once the new is recorded. That also mends the part of H8 in which a file that the model had lost stayed on its joiners.

## Test

The last two tests of `tests/model/test_weight_cache.py`, and of `tests/agent/test_model_files.py`.
`test_what_is_long_unused_or_half_written_is_deleted` relied on loading to sweep, and now sweeps.

## Cost

A first load waits for the disk to take each packed tensor. A joined gateway needs room for two models while it changes from one to the other.
Workers that never live for an hour delete old files only when the disk is nearly full.

## Attempts to break it

Seven architectures and Gemma 3 were loaded, their packed files aged, and the cache swept: none was lost. Real workers with a short period
did sweep, and left a file that was not Relay's. `test_a_worker_sweeps_now_and_then` now covers that chore.

A cluster of three machines was stopped at 0.3.0 and started again at this version. Its joiners linked every file into their new folders.
Two things broke, and are mended:

- A joiner whose `replica.json` was damaged could no longer start, since it now reads that to find its files. It does without it.
- No token of 0.3.0 was accepted, so no joiner could be restarted with its old command. Tokens had gained a field, and an old one
  no longer printed as it was read. See `tests/control/test_token.py`.
