# T2122: A stopgap that was split again never became a twin

State: mended.

## How it showed

In one of 17 simulated runs of random faults among eight crowded machines. The [stopgap](../unequal-twins.md) lost a machine while the other ring was not answering.
Once all eight were back there were two whole rings for good, and no stage had a partner. Every later failover would have computed all its streams again.

## Cause

A new split dropped the mark of a stopgap, so it grew back as an ordinary short ring does.

## Fix

It keeps the mark, and so drains once a twin can be formed.

## Test

`tests/control/test_spares_as_twins.py`.
