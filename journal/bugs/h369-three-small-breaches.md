# H369: a failed reply lacked its log-probabilities, two tracebacks, and too many bytes of headers

State: mended

## How it showed

An independent test of the clients. A whole reply of Responses that failed had no `logprobs`. `relay complete` ended in a traceback for a mistyped port, or an argument in Latin-1. And 40 KB of headers were served, where the limit is 32 KiB.

## Cause

Only the chunked dialects put their scores in an error. Nothing checked a URL's port or an argument's encoding. And the size of a head was checked after each slice of 8 KiB, by when the request might have ended and reset the count.

## Fix

Responses gives its scores too. `--url` is parsed as it is read, and arguments are decoded as standard input is. No slice passes the limit.

## Test

`test_a_failed_reply_of_responses_has_its_log_probabilities`, `test_a_mistyped_command_gets_advice`, and the case `whole long head` in `tests/gateway/test_abuse.py`.

## Cost

None.
