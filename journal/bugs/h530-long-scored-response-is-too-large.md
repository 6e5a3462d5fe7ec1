# H530: A Response with 20 rivals for each token ends `reply_too_large` after about 9,000 tokens

State: open

## How it showed

[W79](w79-named-but-not-honoured.md) left it.

## Cause

Each of a Response's last four events repeats every score, so a front keeps them all, and a tenant may have 96 MiB of replies there.

## Fix

None. Charging less than 512 bytes a score was looked at, and is not sound. In a stream of 1,500 tokens with 20 rivals each, a score took 71 bytes, 390 once the last events were buffered, and 586 for a moment while they were made.

Having those events share one copy would raise the limit some sevenfold, and not remove it, since P143 bounds a tenant's replies. It needs parts that the send buffer does not count, in the writer of every dialect, and was not built.
The error has its `committed`, so the rest can be had by `resume`.

## Test

`test_a_response_of_10_000_tokens_may_have_20_rivals_for_each`, in `tests/known_issues/test_answers.py`, is expected to fail.

## Cost

None.
