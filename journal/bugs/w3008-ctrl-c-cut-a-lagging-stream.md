# W3008: Ctrl-C cut a lagging stream with no ending

State: mended

## How it showed

An independent test read three streams slowly, with Ethernet's packets and a small window. All stopped in mid-event. One had 281 tokens, and was billed for 481.

## Cause

An exit counted on the kernel having room for all that could not be taken back, and for the ending. On such a connection its buffer is small.

## Fix

The kernel holds 64 KiB that have not left, not 256, and its buffer is enlarged at the exit. What it still refuses goes to [a process that outlives the front](../what-has-been-sent.md).

## Test

`test_a_lagging_stream_ends_with_what_it_was_sent_and_is_billed_for_that` in `tests/gateway/test_slow_readers.py`.

## Cost

More of a slow reader's backlog counts against its tenant's share.
