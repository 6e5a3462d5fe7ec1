# S385: A front that is taken over can misreport usage

State: open

## How it showed

From a review of the accounts' design.

## Cause

Only a front knows what its clients were sent, so a core believes its counts, for the tenants whose keys it sees.

## Fix

None. A cap at the core's own count stops no liar, which can say that the stream was carried. Cores would have to seal their counts for each other. A record's `generated_tokens` shows a difference.

## Test

`tests/known_issues/test_usage.py` is expected to fail.

## Cost

None.
