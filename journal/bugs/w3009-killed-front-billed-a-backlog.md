# W3009: A killed front billed a slow reader for its whole answer

State: mended

## How it showed

An independent test killed a front under a slow reader, which got 959 tokens and was billed for 3,000. [W306](w306-billed-for-what-was-never-sent.md) had accepted that as a cost.

## Cause

The bill was settled when the last token was buffered. Until then it counted what a shutdown could not take back, which is more than has left. Whole replies were settled before their first byte.

## Fix

A stream is billed for [the events that the kernel has](../what-has-been-sent.md), and settled once its backlog has left. A large whole reply is settled before its last byte. The same reader then got 588 tokens, and was billed for 587.

## Test

`test_a_slow_readers_bill_follows_it_and_is_never_ahead_if_its_front_is_killed` and `test_a_whole_reply_that_a_killed_front_cuts_is_not_billed` in `tests/gateway/test_slow_readers.py`.

## Cost

A report twice a second for each finished stream that is still being read.
