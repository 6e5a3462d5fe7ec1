# F9: On `thin`, first tokens are sometimes much later with speculation

State: partly mended. A link's first overflow no longer cuts its rate for seconds. Behind a long backlog, runs still differ by about a quarter, with speculation or without.

## How it showed

In one pair of six, the p99 was 1.87 times off's: `relay bench --profile thin --repeats 6`. Found in the review of `bdec4ca`.

## Cause

Prompts alone overfill that link, so a first token waits out a backlog, and a small change in the link's rate is a large one in that wait. In virtual time with
the real datagram protocol, no draft is sent while `steady`'s backlog lasts. Yet moving its arrivals by under 5 ms moves the rate between 6,200 and 6,950 rows a second.
The rate drops for seconds after the link has overflowed, and when that happens is luck. So a pair compares two throws of the same die.

| the first token's p99 in virtual time, s, by seed | `steady` | the 100 requests of `tests/simulator/thin_links.py` |
|---|---|---|
| off | 7.9, 8.5, 7.8, 7.6 | 1.2, 4.0, 1.3, 4.4 |
| on | 7.8, 10.2, 7.2, 8.1 | 2.7, 3.5, 3.0, 3.7 |

A first overflow can understate a link's capacity by a quarter. The window was then cut to below that, the first stage learned the low rate, and it never offered the link enough to correct it.

## Fix

A back-off at most halves the window (`_DEEPEST_BACK_OFF`). It used to go down to a quarter.

| the least that is kept of the window | 0.25, as before | **0.5** | 0.7 |
|---|---|---|---|
| The 100 requests, off: p99 in virtual time, s | 1.2 to 4.4 | 0.83 to 0.86 | 0.83 to 0.87 |
| The same, on | 2.7 to 3.7 | 0.70 to 0.84 | 0.70 to 0.75 |
| The generated `steady`, off | 4.0 to 5.3 | 3.8 to 5.5 | 4.0 to 6.8 |
| The same, on | 3.6 to 8.2 | 3.8 to 5.3 | |
| A CUBIC download's share of a full `thin` link, on real packets: hops of 60 and 20 ms | 0.52, 0.38 | 0.45, 0.43 | 0.42, 0.47 |
| The longest gap as a link falls from 100 to 8 Mbit/s, on real packets, s | 0.79 | 0.67 | 1.05 |
| Packets dropped as one falls from 1,000 to 32, and from 200 to 4, in virtual time | 8,900, 8,800 | 10,800, 10,300 | 11,300, 11,500 |

Each range is of four to six seeds. The runs on real packets are one each, on a busy machine.

These were tried before, on `steady` with speculation on, and on the 100 requests with it off.

| tried | `steady` | 100 requests |
|---|---|---|
| Capping a link's cost for a row at what rows lately took, and not twice that | 7.5, 9.4, 6.7, 7.4 | 0.8, 1.2, 0.8, 1.2 |
| Pacing at 1.6 times the known capacity | | 1.1, 3.9, 1.1, 4.3 |
| Forgetting that capacity after 2 s | | 1.1, 3.8, 1.0, 4.1 |
| Allowing 100 ms of queue, or 10 | | 1.1, 4.0, 1.0, 4.1; 1.5, 4.8, 1.3, 5.0 |

## Test

`tests/simulator/test_thin_links.py` has the 100 requests. `tests/transport/test_link.py` has a link that suddenly narrows.
`tests/known_issues/test_benchmark.py` fails if eight seeds of 160 requests miss the bound.

## Cost

A link that suddenly narrows drops up to two fifths more packets before it settles, and may fall back to TCP for a moment. It is still full and steady within about two seconds.

## What is left

With 160 requests in place of 100, the p99 is 4.2 to 5.3 s off, and 4.2 to 5.6 s on. So a pair can still pass 1.25, and one of five gave 1.33. `python -m tests.known_issues.benchmark` measures that.

The stall after the first overflow enters the first stage's estimate of a row's time on the link, by a different amount in each run. It has been seen at 135 and 150 µs, where the truth is about 120, and it takes
several seconds to fall. Capping that estimate at what rows lately took still gave 3.3 to 5.3 s on `steady`, and at 0.85 of that, 2.6 to 6.6 s. The transport knows a full link's capacity, and telling the first stage has not been tried.

Since prompts take fair turns, the 160 requests' p99 over twelve seeds is 6.5 to 7.8 s off, and 6.6 to 8.5 s on: 1.30 at worst. In the two worst runs only six drafts left before the backlog ended, and most of the loss was the stall after the first overflow.
Sending 1.2 or 1.4 times as fast while the link shows no queue did not help. Capping the estimate at what rows lately took gave 6.3 to 7.5 s and 6.4 to 7.7 s over eight seeds. It was not kept: it leaves the stall, and may underprice drafts on slower links.

## A second fix

A trace showed the transport back at its full rate a second after the overflow. But the link's meter kept what large batches had cost during it, and the first stage then sent none that large.
So that cap now applies, but only while the link is thought to be over half busy. There, too low a cost soon shows as a queue. `tests/ring/test_cost_meter.py` has the case.

| the first token's p99 of the 160 requests, on over off | seeds 0 to 11 | 12 to 23, first run after the change |
|---|---|---|
| The worst pair, before and now | 1.28, 1.18 | 1.23, 1.20 |
| The worst run with speculation over the best without, before and now | 1.31, 1.21 | 1.34, **1.26** |

Every pair keeps the bound of 1.25. The stall itself is left, and so the stricter measure can still just miss. `steady` on `thin` is as fast as it was.

Since a step's pace counts its batch's own bytes ([F740](f740-small-batches-overfill-a-link.md)), seeds 12 to 23 give 1.14 for the worst pair, and 1.21 by the stricter measure. Seeds 0 to 7 keep the bound too.
So no seed is known to miss. But the stall is still there, and no run on real processes has been repeated.

## A third fix

The test failed again after other changes: 1.82 s with speculation, against 1.43 s for the best run without. Runs without speculation differed as much among themselves, and before those changes a seed that the test does not use gave 2.23 s.
A trace showed the link a quarter idle for three seconds after its first overflow, with nothing waiting at it. The cap on its cost was a slow mean, and still held the stall.

That mean now falls quickly, for batches that take longer on the wire than jitter could explain.

| the weight of a quicker batch | the 100 requests' p99 over six seeds, s: off | on |
|---|---|---|
| 0.03, as before (four seeds) | 1.43 to 1.83 | 1.46 to 1.82 |
| 0.03, and a batch that jumps is left out | 1.41 to 1.83 | 1.34 to 1.84 |
| 0.1, for slower batches too | 1.34 to 1.81 | 1.31 to 1.63 |
| 0.2, for all batches | 0.73 to 1.07 | 0.75 to 1.04 |
| 0.35, for all batches | 0.73 to 0.85 | 0.75 to 0.90 |
| **0.35, for those of over 15 ms** | 0.84 to 0.97 | 0.83 to 1.03 |

The last gains a little less, but cannot make a link with jitter look cheaper than it is. The worst run with speculation over the best without is still 1.23. Real packets have not been tried.
