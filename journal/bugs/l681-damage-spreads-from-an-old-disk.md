# L681: damaged weights still spread from a restored gateway

State: mended

## How it showed

An independent test of the fix of [L607](l607-reboot-spreads-damaged-weights.md) found it.

## Cause

Weights were compared only with the served spec, which an old disk may lack.

## Fix

They are then compared with that disk's last record of the same place.

## Test

`tests/agent/test_served.py`: “damaged weights do not spread from an old disk”.

## Cost

None.
