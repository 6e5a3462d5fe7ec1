# H530: A Response with 20 rivals for each token ends `reply_too_large` after about 9,000 tokens

State: open

## How it showed

[W79](w79-named-but-not-honoured.md) left it.

## Cause

Each of a Response's last four events repeats every score, so a front keeps them all, and a tenant may have 96 MiB of replies there.

## Fix

None yet. Writing those events in pieces would raise the limit some fivefold, and not remove it. The error has its `committed`, so the rest can be had by `resume`.

## Test

`test_a_response_of_10_000_tokens_may_have_20_rivals_for_each`, in `tests/known_issues/test_answers.py`, is expected to fail.

## Cost

None.
