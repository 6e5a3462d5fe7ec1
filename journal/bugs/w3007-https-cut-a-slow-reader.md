# W3007: Over HTTPS, a slow reader's reply was cut with no error

State: mended

## How it showed

An independent test at the limits read replies of 1 MB at 6 to 30 kB a second. Each lost up to its last 0.5 MB, and was billed in full. It took no fault.

## Cause

A reply counted as sent once the TLS transport had it. The connection was then closed, at once or by an idle timer, and TLS dropped what had not left 2 s later.

## Fix

[The outlet](../what-has-been-sent.md) holds all that is unsent. A close, and the idle timer, wait for it.

## Test

`test_closing_waits_for_the_last_byte` in `tests/gateway/test_outlet.py`, and the cases with HTTPS in `tests/gateway/test_slow_readers.py`.

## Cost

About 0.5 ms for each megabyte of a large reply.
