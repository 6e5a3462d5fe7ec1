# H664: A `resume` by tokens alone was admitted again after its check

State: mended

## How it showed

Found by an independent test of [W390](w390-tokens-alone-on-a-new-cluster.md)'s fix. After its 200, such a stream ended with no token if its gateway had had SIGTERM, its key was revoked, or its limit was lowered.

## Cause

The replay and the rest of the answer were two jobs, so the second had no grant.

## Fix

A grant covers only what decides a job's tokens, and the front shows the replay's for the rest.

## Test

`tests/simulator/test_checked_resumes.py`.

## Cost

A front that is taken over can change an admitted job's priority, drafts and log-probabilities.
