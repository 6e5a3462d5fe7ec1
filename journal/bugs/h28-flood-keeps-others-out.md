# H28: One tenant's flood of long answers kept other tenants from starting

State: mended. [The fair queue](../fair-queue.md) has since replaced the limit and the reserve. The test is now in `tests/simulator/test_fair_shares.py`.

## How it showed

Found by a tester of the core, before the code had been released. One tenant sent 35 requests a second, each for 3,000 tokens. Another's chats got no
token for 50 s, or ended with `full`.

## Cause

[T4](t4-stage-lost-in-a-flood.md)'s limit was one for all tenants, and the flood held it until its answers ended.

## Fix

The first fix gave an eighth of the limit to tenants with no stream. That left out a tenant with one stream, or two chats that overlap. And a few flooders with a stream each
used it up.

Now that eighth is a reserve (`Overload._fits_reserve`), and only streams that began in it are counted against it. A tenant may use it while it has fewer streams than the mean.
None takes more than it leaves, and one that asks often must leave room for another request like its own. So flooders leave room for any cheaper request. One stream that does
not fit may go besides, for a tenant with none. A request that the limit holds back no longer holds up the tenants behind it. [T11](t11-quiet-tenant-refused.md) keeps a third of the reserve from strangers.

## Test

`test_a_light_tenant_starts_beside_any_number_of_hogs_and_beside_a_stream_of_its_own`, in `tests/simulator/test_recovery_limit.py`.

## Cost

A ring may hold an eighth more than its limit, and one stream. Once many flooders have filled the reserve, a request as dear as theirs waits for a stream to end, as theirs do.
