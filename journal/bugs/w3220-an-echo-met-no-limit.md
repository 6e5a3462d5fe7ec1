# W3220: `echo` with `max_tokens: 0` was billed, but met no limit

State: mended

## How it showed

An independent test sent 30 such completions under a limit of 600 tokens a minute. All were served, and 6,300 tokens were billed.

## Cause

Limits are checked as a stream starts, and such a request started none.

## Fix

Its prompt is prefilled, as that of any other request for no tokens is. The `resume` of an answer that had already finished still starts no stream, and so meets no limit.

## Test

`test_an_echo_of_no_tokens_meets_its_tenants_limits` in `tests/gateway/test_valid_requests.py`.

## Cost

Such a request now needs a ring.
