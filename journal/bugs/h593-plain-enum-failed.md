# H593: An `enum` of labels such as `technical_support` failed with small models

State: mended as far as P124 allows: one request of the six still fails, and must. It was never released.

## How it showed

Found by an independent test of the clients. A classifier of tickets got `invalid_output` in six requests of six, with SmolLM2 135M and 360M.

## Cause

The guide drove the model to `"technical`, and the model ended the string there. Since [W335](w335-finished-value-was-lengthened.md), a label was completed only between two letters.

## Fix

A listed string that the guide began is completed wherever the model stops in it.

The rule was later replaced by [one of position](../guided-by-position.md).

## Test

`tests/gateway/test_own_values.py`, whose properties replaced the lists of slips.

## Cost

One of those six requests still fails with the 135M, which by itself writes `"bug"` for `"bug report"`. To complete that would break P124: see [W720](w720-own-value-was-lengthened.md).
