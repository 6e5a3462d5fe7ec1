# W308: `relay usage` was short in silence

State: mended.

## How it showed

An independent test of the accounts filled one gateway's disk. On another, `relay usage` had 0 of 20 requests, exited with 0, and said nothing.

## Cause

That usage was only in memory, and a gateway that gave nothing was passed over.

## Fix

Such usage is now saved on the others. A core that cannot write tells its agent how far it has got, and a total names every gateway that it does not cover: on standard error, in `may_lack`, and by its exit status.

## Test

`test_a_total_names_the_gateways_that_it_lacks` in `tests/agent/test_copying_usage_logs.py`, and the two tests of full disks in `tests/agent/test_keeping_usage.py`.

## Cost

While a gateway is only down, the exit status is still 0 unless `--strict` is given. What a front holds while it has no core is not known, and so not named.
