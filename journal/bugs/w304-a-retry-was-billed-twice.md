# W304: A request that a proxy sent again was billed twice

State: mended.

## How it showed

An independent review stopped one of two fronts behind `deploy/nginx.conf`. Clients were told 4 requests and 2,400 tokens, and billed 6 and about 2,880.

## Cause

A whole reply that fails with a 503 is billed for its prefix, which a proxy or an SDK drops before it asks again.

## Fix

If the same tenant sends the same body within two minutes of a `shutdown` or `stalled`, that replaces the failed request, unless it was resumed. Not billing such errors at all would break the promise that what was committed counts.

## Test

`test_a_whole_reply_that_the_cluster_failed_is_replaced_by_one_retry` and `test_whole_replies_that_fail_together_are_no_retries_of_each_other` in `tests/gateway/test_billing.py`.

## Cost

A hash of each body. A total falls by the failed request when its retry comes.
