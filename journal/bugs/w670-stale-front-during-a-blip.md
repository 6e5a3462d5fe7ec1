# W670: a front with stale orders used a replaced model while that ring was down

State: mended

## How it showed

An independent test of [W320](w320-paused-front-serves-replaced-model.md)'s fix paused the old pool's worker for 3 s. About a tenth of new requests got the replaced model.

## Cause

A request for a pool that is down goes to a core, to be told why. That skipped the check, and the core kept it until the ring was back.

## Fix

It goes there only if no core says that the pool has lost its name.

## Test

The last of `tests/gateway/test_absences.py`.

## Cost

None.
