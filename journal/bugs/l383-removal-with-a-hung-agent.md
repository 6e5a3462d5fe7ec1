# L383: Removing a gateway whose agent hangs can lose its last two seconds of usage

State: open

## How it showed

From a review of the accounts' design.

## Cause

A gateway whose agent does not answer is taken for one that is down, and is shut out with no hand-over. Its core may still serve, and copies its book only every two seconds. A gateway of 0.5 cannot be asked to stop first, either.

## Fix

None. The core would have to be asked directly. Take the gateway out of the load balancer, and let its replies end, before removing it.

## Test

`tests/known_issues/test_usage.py` is expected to fail.

## Cost

None.
