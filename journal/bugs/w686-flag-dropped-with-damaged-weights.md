# W686: while MODEL's weights were damaged, a changed flag was dropped and not named

State: mended

## How it showed

An independent test of the fix of [L607](l607-reboot-spreads-damaged-weights.md) found it.

## Cause

Such a start changes no pool, and spoke only of the weights.

## Fix

It names the flags too. They hold once the weights are put back, or can be given by command.

## Test

`tests/agent/test_served.py`: “damaged weights do not spread from an old disk”.

## Cost

None.
