# W306: Tokens that were never sent, and prompts that were never read, were billed

State: mended.

## How it showed

An independent test of the accounts stopped a gateway under a slow reader, which was told 942 tokens and billed 32,769. A list of 64 prompts that ended in a 429 was billed for all, though 17 had a token.

## Cause

The greatest report of a line counted, though an ending takes a backlog back. Once any choice had a token, all were reported.

## Fix

An open stream reports only what cannot be taken back, and its last report overrides the others. A prompt counts only if one of its choices had a token, or the request was complete.

## Test

`test_a_backlog_that_is_dropped_is_taken_off_the_bill_on_every_core` and `test_a_list_that_fails_is_billed_for_only_the_prompts_that_had_a_token` in `tests/gateway/test_billing.py`.

## Cost

A slow reader whose answer was all generated was billed for it, if its front was then killed, until [W3009](w3009-killed-front-billed-a-backlog.md).
