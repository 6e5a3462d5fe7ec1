# T4: A stage lost in a flood stalled streams for up to a minute

State: mended. The limit described below is gone, and P68 and P74 are restated. A partner always has the pages, and without one the stall follows the rows held. [The fair queue](../fair-queue.md) has the reasons. Tests: `tests/simulator/test_flood_recovery.py` and `test_fair_shares.py`.

## How it showed

Found by the audit: 29 to 48 s with twins, and 57 s if the spare has no pages, for a promise of 12. At twice its capacity a ring also completes too few requests.

## Cause

The twin went on starting new requests, and admission ignored what its streams would cost to recompute.

## Fix

**Twins** (`Placer._resume_lost`). While a lost stream waits for room, neither twin starts a request of its lane.

**Admission** (`placement/overload.py`). A stream costs a replacement a few pages if every stage's are kept by a partner, and otherwise its whole text, at the length
that it is expected to reach. An overloaded ring starts a request only while its streams cost under 9 s.

The audit's flood has the row's cost of `saturated`, where the brief's 300 streams would take 90 s to recompute. So the limit cannot always apply. It begins when
the *offered* work exceeds what the rings can do, and goes below 300 streams only once requests are being turned away, or over 300 are queued. The queue alone
would not do as the sign: a limited ring completes fewer requests, so its queue would never go. For the same reason a request that is sent again is not counted again.

A bare limit made two new faults. Streams that started together ended together, and nobody could start between, so starts are paced. And with 59 places
for 41 tenants, one that asked every 10 s was refused with the rest (P76). Tenants that seldom ask now have a queue of their own in an overload.

Tenants with long answers could also take the whole limit, and keep all others out until one ended. So there is [a reserve](h28-flood-keeps-others-out.md).

**A backlog.** At first the limit went as soon as the offers fell, so a large burst, or many clients that each wait for an answer, had none. It now stays until
300 requests are left. It goes sooner if the backlog grows, since the limit is then the cause, or if this gateway has under a sixth of the streams,
since others then take the room that it leaves.

The audit, with seed 61 on seven cores:

| scenario | longest gap, for 12 s | longest first token, for 27 s |
|---|---|---|
| `flood-kill` | 9.7 | 15.7 |
| `flood-cold` | 9.4 | 14.5 |
| `flood-twins` | 5.6 | 16.2 |

An earlier run of `flood-twins` shared its cores with simulations, and they were 96% busy. It kept both bounds, but its rings stalled for up to 2.3 s with no fault, a fifth
of the streams were hedged (P72), and a refusal took 1.05 s (P71). With the cores to itself it hedged none.

## What is left

- **P68.** The audit's ring completes about 4 requests a second in the first two minutes at twice its capacity, for a bound of 5.1. Limits of 350 and 230 streams gave
  3.85 and 4.04, and none 3.98. A full ring does the work of 6.2 requests a second, or 744 in those two minutes, and 612 must end. But it is full only with over 200 streams, and each
  is on average four fifths done when the time is up. So it would have to answer faster, and no rule of admission can do that.
- **Up to 300 requests are not held back** unless some are refused, because 300 streams must run at once. If their pages are kept nowhere, a lost stage stalls them for as long as
  it takes to compute them again: about 11 s for the toy on `harbourline`, and more where rows are dearer. Both promises cannot hold there.
- **A load between what a limited ring completes and what a full one does** is served without the limit, and so is a backlog that is spread over more than six gateways.

## Test

`tests/simulator/test_recovery_limit.py`, and `tests/simulator/test_gaps.py` for twins. The first two things left are expected to fail, in `tests/known_issues/test_time.py`.

## Cost

Completions under overload. With every page on a spare, the audit's ring completes a tenth fewer than it could. With a stage whose pages are kept nowhere it holds 59 streams, and
completes 3.9 requests a second for 6.2, or about 2 without speculation. That is so for every small real model, and for any ring that has just used a spare. A burst of
over 300 requests may not all run at once.
It is also worked off at that lower rate, so more of it may outwait `--max-queue-s`: in virtual time 500 requests took 200 s, where 300 take 100. `Load` has a new field.
