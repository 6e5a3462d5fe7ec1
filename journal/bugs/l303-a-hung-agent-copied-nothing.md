# L303: A gateway whose agent hung copied no usage

State: mended.

## How it showed

An independent test of the accounts paused an agent. Its gateway served on, and when it was lost 12 s after the last of 30 requests, all were gone.

## Cause

Only the agent copied books.

## Fix

The core's `Courier` copies its own book. The agent only passes books on.

## Test

`test_a_core_gets_its_book_to_another_gateway_with_neither_its_agent_nor_its_disk` in `tests/gateway/test_outbox.py`, and `test_usage_outlives_a_gateway_whose_disk_is_full_and_whose_agent_hangs` in `tests/agent/test_keeping_usage.py`.

## Cost

The core encodes up to three pages every two seconds, with a row for each open stream.
