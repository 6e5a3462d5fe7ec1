# W762: A number was cut at a comma or a leading zero

State: mended.

## How it showed

Found by an independent test of the clients. SmolLM2's `8,336,817` arrived as 8, `09` as 0, and `.5` as 105.

## Cause

Only a number in JSON's spelling went on trial. Of any other, the valid beginning was kept.

## Fix

A refused digit after a zero, a sign or a separator begins the trial of a wrong number ([W422](w422-guidance-replaces-a-value.md)). So does a number that ends with its point. In an array a comma still separates items.

The rule was later replaced by [one of position](../guided-by-position.md).

## Test

`tests/gateway/test_own_values.py`, whose properties replaced the lists of slips.

## Cost

Such requests end with `invalid_output`. A refused comma after a number is now a dropped trial, which takes a trip.
