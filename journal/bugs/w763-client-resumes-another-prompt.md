# W763: Relay's own client resumed with another prompt

State: mended

## How it showed

An independent test of the clients found it. A caller added the reply to its `messages` as it streamed. After a killed front it got the rest of another prompt's answer, with no error (P39, P26).

## Cause

The client kept the caller's own lists, and encoded them again for each try. It first read them at the first `next`, and not at the call.

## Fix

`complete` and `chat` copy the whole request before they return.

## Test

`test_every_try_sends_the_request_as_it_was_when_the_caller_made_it`, in `tests/gateway/test_retrying.py`.

## Cost

One copy of each request. The `ValueError` for `n` or `resume` comes at the call, and not at the first chunk.
