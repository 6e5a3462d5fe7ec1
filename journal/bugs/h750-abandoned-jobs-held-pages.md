# H750: Jobs that were abandoned at a failure held pages for minutes

State: mended

## How it showed

Seeds 640023, 30000099 and 30000137 of the simulator still had pages in use ten seconds after every stream had ended (P34). The first was met by letting the run wait longer, which hid it.

## Cause

A job that its tenant abandons at a second failure runs 32 tokens further, to see whether it is harmful. Only eight ran at a time, so 60 took 42 s, and 256 could wait.

## Fix

They all run together, as their requests did. One whose prompt was not yet being read runs only eight tokens: on seed 30000343, 67 such took 13 s. Random runs have their ten seconds again.

## Test

`test_many_jobs_that_are_abandoned_at_a_failure_free_their_pages_as_soon_as_one_would`.

## Cost

The same work comes at once. A harmful sender among 5, 12 and 30 decoys kills 12, 9 and 11 stages, against 12, 12 and 14.
