# T10: In a flood, requests got a 200, waited 12 s and ended with `full`

State: mended. No 200 is given on a forecast, so under a bound of 25 s or less none is followed by `full`. Some 429s now come late instead. [The fair queue](../fair-queue.md) has the figures. Test: `tests/simulator/test_refusals.py`. The rest is the earlier fixes.

## How it showed

Found by the independent audit (P69). Under `--max-queue-s 10`, 3% of the requests accepted in `flood-kill` never had a token, and 13.5% in `flood-cold`. At most 1% may.
In [a flood of long answers](t9-floods-that-were-not-seen.md) it was 23%.

## Cause

The wait was guessed from how fast the queue had lately moved. But [the limit](t4-stage-lost-in-a-flood.md) stops a queue at a stroke, until streams end, and the guess
learned that only afterwards. With cold pages the ring reaches its limit in seconds. With pages on a spare it does so after about 35 s, so `_ONSET_S` was not to blame.

## Fix

The guess is now the longer of the old one and a forecast of when a place will come free (`Places`, `Queues.wait_for_place_s`). That counts the room under the limit,
when each stream should end, and the pace of starts. Ahead of a request are its queue, the other queues' turns, and the tenants that seldom ask and will pass it.

- The first refusal brings the limit on those already queued. So in an overload the forecast applies once a wait is half of the bound.
- The limit goes with the flood, so the forecast is never over 30 s. It refuses nothing under a longer bound, such as the default.
- A request that has waited for the whole bound is not paced. The limit itself is unchanged.

Two versions fell short. Counting only the seldom tenants that had *started* left 3 to 4% in the audit's cold flood. And leaving the reserve out of the forecast refused light tenants
that would have had a place in seconds.

The share of the accepted that ended with `full`, in virtual time, before the reserve was added to the forecast:

| flood | before | after |
|---|---|---|
| the audit's with cold pages, its first 22 s, two seeds | 42 and 43 of about 100 | 1 of 59 each |
| `test_recovery_limit.py`'s, at random times | 14 of 135 | 0 of 121 |
| the same through three gateways | 33 of 192 | 4 of 150 |

With pages on a spare it was 4 of 386, and 2 of 382 with the first of those two versions. On real processes, with seed 72, it was then 0 in `flood-kill`, and still 6% in `flood-cold`.

## The second fix

We logged every forecast of `flood-cold`, and found three causes.

- **A dead spare was counted on.** The audit kills it just before the flood. It stayed in the plan for the 5 s of its lease, so the ring took 85 requests for a limit of 280, which then fell to 59.
  A stage now says that its pages are copied only while it hears its partner (`Links.hears`).
- **A request could lose the place that it had come to,** to the limit's arrival or to those that began in the reserve. Now it keeps it (`Queues.exempt_after_s`).
  One that has to wait for a stream to end is promised nothing, so a wrong forecast of that costs no recovery.
- **Each of several gateways waited for a whole ring's worth of excess** before it saw an overload, or a wait that was near the bound. Each now goes by its share.

The second alone was worse through three gateways: few ended late, but the ring took 111 streams where it had taken 83. With the third it takes 74.

| the audit's cold flood | before | after |
|---|---|---|
| on real processes, seed 72 | 5.2% | 0 |
| in virtual time through three gateways, six seeds | 12 to 16% | 1 to 3% |

`flood-cold` then kept P69, P74 and P76 with seeds 72 and 73, and so did `flood-kill` and `flood-twins` with seed 72. Each was one run on six cores.

## What is left

- Through several gateways, a place that comes free goes to whichever asks first, so each one's forecast is rough. That is the 1 to 3% above.
- On a ring that is crowded with long answers, a prompt can wait out the bound on the ring itself. With 20 tokens in and 200 out that is 0 to 2%.
- Under a bound of 30 s or more, and for prompts of over 2,048 tokens, the guess is as it was, and no place is kept.

## Test

`tests/simulator/test_refusals.py`, and `test_admission_counts_on_no_spare_that_has_died_though_its_lease_still_runs` in `tests/simulator/test_recovery_limit.py`.
`python -m tests.known_issues.benchmark` measures the first thing left.

## Cost

Under a bound of less than 30 s, a burst that stops is refused more than it need be, since nothing tells it from a flood. Of 12 s of the audit's cold flood, 59 were served where 66 to 76 had been.
A lasting flood was served as before through one gateway, and 8% less through three.

Those that keep their places add to what a ring holds as a flood begins: 64 streams for 59 in the audit's flood, in virtual time. If a spare is lost in a flood, those already queued still start.

## Attempts to break it

A tester of the kept places set `--max-queue-s 28`. Every request that came before the wait was half of that kept a place, so a ring with a limit of 59 held 94, and a lost stage stalled
them for 14.9 s. The forecast now begins at a wait of 5 s, whatever the bound, so such a burst is refused sooner.

## On unequal rings

A tester found that with one ring 28 times as slow as the other, 6 to 7% of the accepted ended with `full`. By reading, a ring that is under its limit lets a request be
accepted with no forecast, however slow it is. No fix was tried, and this case has no test of its own.
