# W3207: `relay up` with fewer gateways than before gave a short total

State: mended. Found by an independent test of the operator's tools.

## How it showed

After a run with two gateways and one with one, `relay usage --strict` exited 0 with 53 of 59 requests.

## Cause

Each run founds a new cluster. The second gateway's last two seconds of usage were only in its own folder, which the new cluster did not know.

## Fix

A start copies the usage of every former gateway to the first machine, as it already did their keys.

## Test

`test_a_run_with_fewer_gateways_has_the_usage_of_the_others`.
