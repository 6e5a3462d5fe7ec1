# T10: In a flood, requests got a 200, waited 12 s and ended with `full`

State: partly mended. The guess now allows for the limit for recovery. A few that were accepted just before the limit came still end late.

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
| `test_slack.py`'s, at random times | 14 of 135 | 0 of 121 |
| the same through three gateways | 33 of 192 | 4 of 150 |

With pages on a spare it was 4 of 386, and 2 of 382 with the first of those two versions. On real processes, with seed 72, it was then 0 in `flood-kill`, and still 6% in `flood-cold`.

## What is left

- Those that are queued just before the limit comes, on a ring that already holds more than it, still end with `full`. With 20 tokens in and 200 out that was 0 to 3%.
  Letting them start would cost recovery, which comes first. Several gateways make it worse, probably since each sees the overload later: 7 of 130 with three.
- Under a bound of over 30 s, and for prompts of over 2,048 tokens, the guess is as it was.

## Test

`tests/simulator/test_refusals.py`. The first thing left is expected to fail, in `tests/known_issues/test_time.py`.

## Cost

Under a bound of less than 30 s, a burst that stops is refused more than it need be, since nothing tells it from a flood. Of 12 s of the audit's cold flood, 59 were served where 66 to 76 had been.
A lasting flood was served as before through one gateway, and 8% less through three.
