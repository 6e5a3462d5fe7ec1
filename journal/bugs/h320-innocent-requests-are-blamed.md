# H320: after a few failures in a row, innocent requests were blamed

State: mended

## How it showed

An independent test of the core, on real processes. Six requests that were sent again after an outage ran one by one, and two ended `stalled`. One whose tries met kills after 100, 75, 50 and 25 tokens ended `harmful`.
A lone stream stayed silent for 150 s on a ring that had been down for 30.

## Cause

Three things passed for evidence that are none. A case covered every token up to where the job had failed, and not only that place. An outage counted as time for which the request had been exposed, and the accused is kept away four times as long. And no case expired.

## Fix

A case is about one place in the output, eight tokens to either side. Exposure ends 1.5 s after the ring's last answer. A case that led to no conviction is forgotten after ten minutes, as a tenant's are.

## Test

The last three of `tests/simulator/test_harmful_requests.py`, and `test_a_case_that_led_to_no_conviction_expires`. The tests of harmful senders are unchanged.

## Cost

A harmful job that is sent again from its start runs beside others until it nears the place.
