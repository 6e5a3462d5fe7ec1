# W2101: A limit that was lifted and set again missed open streams for up to ten seconds

State: mended. It was in no release.

## How it showed

By reading. While a tenant has no limit, its rate limiter lets go of its streams. The coordinator still took them for told, and so named only one until its next whole call. Three open streams counted as one.

## Fix

While a tenant has no limit, a coordinator forgets how seldom it may tell of its streams. So the next limit begins with all of them.

## Test

`test_a_limit_that_is_lifted_and_set_again_counts_the_streams_that_are_open` in `tests/gateway/test_tenant_limits.py`.

## Cost

None.
