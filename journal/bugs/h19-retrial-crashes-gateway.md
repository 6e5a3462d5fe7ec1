# H19: A client that gave up in three outages crashed the gateway

State: mended. Only a request that has begun is retried.

## How it showed

Found by a tester of the core, before the code had been released. A named client timed out, sent the same seeded request again, and timed out while that was queued.
At the third outage an assertion ended the gateway, and every stream on it.

## Cause

[H4](h4-grammar-kills-stage.md)'s retrials go on from where a request last ran. The second copy took up the first's case, but had never run.

## Fix

Such a copy is not retried. The first copy was already judged when it closed.

## Test

`test_a_job_that_is_sent_again_and_abandoned_before_it_begins_is_not_retried`, in `tests/simulator/test_harmful_requests.py`.

## Cost

None.
