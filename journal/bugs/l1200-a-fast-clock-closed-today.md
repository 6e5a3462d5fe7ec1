# L1200: After a gateway's clock was ahead, usage was dropped

State: mended

## How it showed

Found by an independent test. A gateway's date was five days ahead for ten minutes, and was then put right. Later hang-ups that day added nothing to `relay usage`, and `--strict` exited with 0.

## Cause

Every ten minutes, a gateway replaced the lines of days that were four days old, by its own clock, with their total. A closed day counted as the greater of that total and of any later lines.

Reading the code showed a second way. A core forgot its sums of days that were ten days old by its clock. Had such a day come back, its sum would have begun again from zero, and replaced the stored one.

## Fix

[No day is closed](../bills.md#no-day-is-closed). A core keeps in memory the sums of the three days that it used last, and a day that comes back after that begins further rows.

## Test

`test_a_clock_that_was_wrong_loses_nothing_afterwards` and the one after it, in `tests/gateway/test_billing.py`.

## Cost

A request that several cores knew of keeps its lines for good. What a wrong clock dated wrongly stays under that day. Usage that 0.6 had already left out stays out.
