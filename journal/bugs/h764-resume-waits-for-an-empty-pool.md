# H764: A resume waited for a replaced model that had no machine left

State: mended

## How it showed

An independent test of the clients found it. Just after a replacement on one ring, a resume with the old fingerprint was silent for 50 s, and got a 503 and not its 400 (P167).

## Cause

A resume went to a retiring pool with its fingerprint, even one whose machines had all been posted away.

## Fix

Such a pool is passed over.

## Test

`tests/gateway/test_retired_resumes.py`.

## Cost

None.
