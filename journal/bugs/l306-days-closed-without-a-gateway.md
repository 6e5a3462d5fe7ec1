# L306: The lines of a gateway that was away for three days were lost

State: mended.

## How it showed

By reading. The journal admitted it.

## Cause

A day's broken streams were replaced by their total after three days, whoever was away. Of two such totals the greater counted, and not their sum.

## Fix

Days are closed only just after a fetch from every gateway. A report that comes after its day may have closed is booked to the earliest open one.

## Test

`test_a_day_stays_open_for_a_gateway_that_is_away` in `tests/agent/test_copying_usage_logs.py`.

## Cost

Broken streams' lines pile up while a gateway is away and not removed.
