# W761: A broken `\u` changed free text

State: mended.

## How it showed

Found by an independent test of the clients. `src\utils.py` arrived with a tab in it.

## Cause

Only the byte directly after a backslash was a dead end.

## Fix

So is any refused byte of an escape, and with that a lone surrogate.

The rule was later replaced by [one of position](../guided-by-position.md).

## Test

`tests/gateway/test_own_values.py`, whose properties replaced the lists of slips.

## Cost

Such requests end with `invalid_output`.
