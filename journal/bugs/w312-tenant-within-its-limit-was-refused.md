# W312: a tenant within its limit got a 429

State: mended

## How it showed

An independent test of the accounts. With a gateway down, every request with 4 choices was refused under a limit of 6. A `resume` was refused on every try. After a core's loss, a debt of 50 s lasted 110.

## Cause

Cores reported sums. So two cores that shared a request each claimed all of it, the check of a `resume` was a request of its own, and a lost core's reservations stayed beside the next core's.

## Fix

Cores name each stream by its request and choice, and give whole counts. The arbiter judges a request once, counts a stream once however many cores have it, and refunds what a lost core had reserved.

## Test

`tests/gateway/test_tenant_limits.py`, whose last test moves streams between cores at random.

## Cost

Twice a second a core sends the arbiter a line for each stream under a limit, where it sent one for each tenant.
