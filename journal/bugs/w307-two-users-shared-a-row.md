# W307: Two users shared a row

State: mended.

## How it showed

An independent test of the accounts sent a `user` with a NUL in it, whose usage went to the user with U+FFFD in that place.

## Cause

Rows went to SQLite as JSON, where a NUL ends a string, so it was replaced.

## Fix

Rows are bound as values, and every name is kept as it is.

## Test

`test_a_tenants_name_stays_text` in `tests/gateway/test_usage_logs.py`.

## Cost

None.
