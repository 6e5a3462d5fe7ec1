# H16: A worker whose clock was 11 days ahead ran out of descriptors

State: mended. It renews its certificate once in 7 hours, and the connections of an earlier certificate are closed.

## How it showed

On a real machine whose clock was put 11 days ahead, the agent gained about four descriptors a second.

## Cause

A certificate is due when a third of its 30 days has gone, so to that clock each new one was due at once, and every poll renewed it.
Calls to the gateways use a new client for each certificate, and no earlier client was ever closed. With a true clock, that leaked a few every ten days.

## Fix

A renewal is followed by a hundredth of a certificate's life without one, by the monotonic clock. An earlier client is closed once no thread is using it.

## Test

The first in `tests/agent/test_renewals.py`. Its gateway signs for 19 days, which is what such a clock sees.

## Cost

None.
