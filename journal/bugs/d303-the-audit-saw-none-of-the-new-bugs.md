# D303: the audit showed none of the bugs that were found in 0.5

State: mended.

## How it showed

An independent check of the record ran twelve scenarios on `df50ad1e`. They showed none of the bugs that it then found by reading.

## Cause

No scenario had their requests or their faults.

## Fix

Seven more scenarios: `lone-front`, `long-queue`, `hang-ups`, `choices`, `smaller-spare`, `streak` and `changed-disks`.

## Test

[Each breaks a promise on `df50ad1e`](../audits/df50ad1e.md), and none does after the fixes.

## Cost

The whole audit takes about ten minutes more.
