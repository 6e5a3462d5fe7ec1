# W845: A trailing comma made Relay invent an array's items

State: mended. The request ends with `invalid_output`.

## How it showed

Found by an independent test of the fixes. A strict call's `["read",]` arrived as `["read","admin","admin"]`.

## Cause

The comma had been sent, so the bracket was refused, and replaced by another item.

## Fix

A bracket after the model's own comma is a dead end, as in [W720](w720-own-value-was-lengthened.md).

The rule was later replaced by [one of position](../guided-by-position.md).

## Test

`tests/gateway/test_own_values.py`, whose properties replaced the lists of slips.

## Cost

Such requests fail. Putting each comma on trial would save them, and delay every item.
