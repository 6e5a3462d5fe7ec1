# H1216: A container's CPU quota did not limit the threads

State: mended

## How it showed

With a quota of one CPU on a larger host, a worker computed on up to eight threads, which the kernel throttles together.

## Cause

Only the affinity mask was read.

## Fix

`cores` also takes the least quota of its control group and those above, in either version, rounded down.

## Test

`test_a_containers_quota_bounds_the_cores`.

## Cost

A quota of 1.9 computes on one thread.
