# W382: A resume's prompt, and the replay that checks it, are not billed

State: open

## How it showed

From a review of the accounts' design.

## Cause

An answer counts each prompt once, though a ring may read it and the resumed tokens again for every resume. A client can bring that about, within its limits.

## Fix

None. Billing it would charge tenants for the cluster's own faults, and the books do not know whose fault a break was.

## Test

`tests/known_issues/test_usage.py` is expected to fail.

## Cost

None.
