# T4: A stage lost in a flood stalled streams for up to a minute

State: partly mended. While clients offer more than it can do, a ring holds only what it can recover in 12 s. That cannot hold together with P68, and
does not cover a backlog that is no longer growing.

## How it showed

29 to 48 s with twins, and 57 s if the spare has no pages, for a promise of 12. At twice its capacity a ring also completes too few requests.

## Cause

The twin goes on starting new requests, and admission ignored what its streams would cost to recompute.

## Fix

**Admission** (`placement/overload.py`). A stream costs a replacement a few pages if every stage's are kept by a partner, and otherwise its whole text, at the length
that it is expected to reach. An overloaded ring starts a request only while its streams cost under 9 s.

The audit's flood has the row's cost of `saturated`, where the brief's 300 streams would take 90 s to recompute. So the limit cannot always apply. It applies while
the *offered* work exceeds what the rings can do, and goes below 300 streams only once requests are being turned away, or over 300 are queued. The queue alone
would not do as the sign: a limited ring completes fewer requests, so its queue would never go. For the same reason a request that is sent again is not counted again.

A bare limit made two new faults. Streams that started together ended together, and nobody could start between, so starts are paced. And with 59 places
for 41 tenants, one that asked every 10 s was refused with the rest (P76). Tenants that seldom ask now have a queue of their own in an overload.

## What is left

- **P68.** The audit's ring completes about 4 requests a second in the first two minutes at twice its capacity, for a bound of 5.1. Limits of 350 and 230 streams gave
  3.85 and 4.04, and none 3.98. An answer takes over 40 s on a full ring, so hardly any ends in the first third of that time, and fewer streams do not fill the ring.
- **A backlog that is not growing** is worked off at full speed, without the limit: after a burst, or with clients that each wait for an answer before they
  ask again. Nothing tells that from a queue which the limit itself has caused.

## Test

`tests/simulator/test_slack.py`. What is left is expected to fail, in `tests/known_issues/test_time.py`.

## Cost

Completions under overload. With every page on a spare, the audit's ring completes a tenth fewer than it could. With a stage whose pages are kept nowhere it holds 59 streams, and
completes 3.9 requests a second for 6.2, or about 2 without speculation. That is so for every small real model, and for any ring that has just used a spare. A burst of
over 300 requests may not all run at once. `Load` has a new field.
