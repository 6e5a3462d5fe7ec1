# T11: As a flood begins, a tenant that seldom asks can be refused

State: mended. A tenant is refused only for its own delay, and one that has had little goes next. [The fair queue](../fair-queue.md) replaced the reserve. Test: `tests/simulator/test_fair_shares.py`. The rest is the first fix.

## How it showed

Found by the audit's `flood-cold` with seed 72, which we ran after [T10](t10-accepted-and-then-full.md)'s first fix (P76). One of the quiet tenant's requests got a 429.

## Cause

A ring with no pages kept reaches [its limit](t4-stage-lost-in-a-flood.md) in seconds. Every tenant of the flood is then still new, and so seems to ask seldom. They took all of
[the reserve](h28-flood-keeps-others-out.md), and no stream was due to end for 20 s.

There were two more ways to miss the reserve. A tenant with one stream had no claim on it where all others had one too. And a pass through the queue stopped after 64 tenants, so
nobody behind those was looked at.

## Fix

A third of the reserve is kept for tenants that have shown that they ask seldom: they have asked before within the hour, and not lately twice in 8 s. A tenant with one stream may always use the reserve.
A pass looks at 32 tenants in turn, and then at 32 more: newcomers first, and otherwise going on from where the last pass stopped (`FairQueue.next_in_round`).

## What is left

- **Strangers.** If more tenants come for the first time than there are places, some must be refused, and nothing tells which of them will go on to flood. In the test that is expected to fail,
  in `tests/known_issues/test_time.py`, 42 come in 14 s to a ring with 19 places, whose streams last about 15 s. Serving them all would break the limit, and recovery comes first.
- The kept third is three places in the audit, and none where one stream costs more than the whole reserve.
- Each gateway has only its share of the reserve, and knows only its own clients. Through three, the audit's quiet tenant lost one request of four in five virtual runs of six.
  In four more it was each time the second request, 10 s into the flood. It is then a stranger to two of the gateways, and the other's kept third is less than one stream.
  To mend it, gateways would have to tell each other who has asked. That was not tried. `python -m tests.known_issues.benchmark` measures it.
- A tenant that asks twice within 8 s counts as asking often for 30 s. In the audit's `flood` with seed 92 the quiet tenant did, and one of its 22 requests got a 429.
  No fix was tried. It is expected to fail, in `tests/known_issues/test_time.py`.

## Test

`test_a_tenant_that_asks_every_ten_seconds_is_served_as_a_flood_begins` in `tests/simulator/test_refusals.py`, and the two tests with `strangers` in their names in `tests/simulator/test_recovery_limit.py`.

## Cost

Strangers, and tenants that ask often, have a twelfth of the limit beyond it, where they had an eighth.
