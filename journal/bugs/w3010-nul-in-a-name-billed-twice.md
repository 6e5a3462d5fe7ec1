# W3010: A `user` with U+0000 was billed twice

State: mended

## How it showed

An independent test of the accounts sent ten such requests, and was billed for twenty (P113).

## Cause

A finished request's line is deleted as it joins its sum. The names went to SQLite as JSON, and SQLite 3.40 ends a JSON string at U+0000, so the line stayed.

## Fix

The names are bound as values. No other text of a client's is read out of JSON by SQLite: a request's id is printable, and a record is stored whole.

## Test

`test_a_line_that_joins_its_sum_counts_once_whatever_its_tenants_name` in `tests/gateway/test_usage_logs.py`.

## Cost

Lines that 0.7 left behind still count, since [nothing tells them](../limits.md#what-07-billed-twice-for-a-name-with-u0000) from those of requests that a crash cut short.
