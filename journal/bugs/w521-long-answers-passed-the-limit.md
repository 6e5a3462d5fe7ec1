# W521: Long answers passed a limit on tokens by up to twice

State: partly mended

## How it showed

From a review of the journal. In virtual time, a tenant with 60,000 tokens a minute asked for answers of 4,000. At 10, 20 and 50 tokens a second each, its worst minute had 1.53, 1.58 and 2.0 times the limit (P116).

## Cause

A stream's first 512 tokens were paid at its start. Until it had passed them it seemed to cost nothing, so more streams began than the limit could feed.

## Fix

The next 512 tokens of an open stream always count. So it is charged at its real speed from its first token.

The rest has no fix that keeps the other promises. With any tokens left, a tenant may start a request of any size (P215), only 512 of its output count at once (P216), and no limit cuts it (P114).
So one prompt of over 0.13 of a minute's tokens can pass 1.3 times. So can long answers that start together on saved tokens, if each gets over 66 tokens a second. The tenant then waits off all of the debt.

## Test

`test_long_answers_that_start_together_keep_to_the_limit` in `tests/gateway/test_tenant_limits.py`. The rest is expected to fail in `tests/known_issues/test_usage.py`.

## Cost

A tenant with long answers reaches its full number of streams more slowly.
