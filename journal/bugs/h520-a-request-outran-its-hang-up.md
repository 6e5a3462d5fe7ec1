# H520: A tenant with no open stream got a 429 if it asked again at once

State: mended

## How it showed

From a review of the journal. [H203](h203-hang-up-kept-its-place.md) had left it.

## Cause

The news of a hang-up goes by one front and core, and the next request may go by nearer ones. The arbiter then still counts the old stream.

## Fix

A core asks once more, 0.3 s later, before it refuses a request for `--max-streams`.

## Test

`test_a_request_that_outruns_the_news_of_a_hang_up_is_not_refused` in `tests/gateway/test_tenant_limits.py`.

## Cost

Such a refusal comes 0.3 s later, and takes two calls.
