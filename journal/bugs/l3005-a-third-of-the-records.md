# L3005: A gateway kept a third of the records that it promised

State: mended

## How it showed

An independent review sent 75,000 requests. `relay explain` no longer knew the first, though the manual promises 200,000 (P117).

## Cause

Records are dropped by number. Each is written up to three times, and SQLite's `REPLACE` gave it a new number each time.

## Fix

A record is updated in place.

## Test

`test_a_record_that_is_written_again_pushes_out_no_other` in `tests/gateway/test_usage_logs.py`.

## Cost

A busy gateway's file holds three times as many records. The latest records are now those that began last, and not those that changed last.
