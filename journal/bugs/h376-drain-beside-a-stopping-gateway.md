# H376: `relay drain` took the last gateway that served, if the other had had SIGTERM

State: mended

## How it showed

An independent test of the operator's tools sent one gateway SIGTERM under a long stream, and then drained the other.

## Cause

The signal reaches a machine's front first. Its core went on looking like a successor.

## Fix

A core says in its record that its own front is stopping, and a drain does not count on it.

## Test

`test_a_gateway_that_has_had_sigterm_is_no_successor` in `tests/agent/test_draining.py`.

## Cost

One more field in a report. It takes about half a second to arrive.
