# W641: two thoughts in Harmony ran together

State: mended.

## How it showed

An independent test of the clients had a model write two messages on the `analysis` channel. The last word of one touched the first of the next, so `1` and `2` would read as `12`.

## Cause

Each thought is trimmed, and clients join them. Only texts were kept apart.

## Fix

A later thought begins on a new line.

## Test

`test_two_thoughts_do_not_run_together`, in `tests/gateway/test_tool_parser.py`.

## Cost

None.
