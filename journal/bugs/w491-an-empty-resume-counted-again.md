# W491: A resume with no token counted again

State: mended

## How it showed

Found by an independent test of the accounts. A stream broke with its first tokens on their way, and its resume with `token_ids: []` was billed as a second request and prompt.

## Cause

Such a resume could follow only an attempt that had no token either. Nor did it bring a finished answer's line into the adding up.

## Fix

It follows by the same rule as any other. The marks of what it goes on to generate must still agree.

## Test

`test_an_answer_none_of_whose_tokens_arrived_counts_once_with_its_resume` in `tests/gateway/test_billing.py`.

## Cost

Eight bytes for each resume's line.
