# Lost streams wait at the gateway

*Later changes: this code has been [redesigned](busy-ring.md).*

**The problem.** A stream whose ring is lost must be prefilled again somewhere. Gateways used to submit each one at
once, to the ring with the shortest queue. That is right for one ring or two. With many it fails twice. After a lost
city the rings come back one by one, so the first three are given all the streams. After a lost stage, every other ring
is given a burst, and its own streams stutter.

**The choice.** Bind late. A stream that has lost its pages waits at its gateway until some ring has less than 1.5 s of
work ahead of it. If an eighth of the cluster or less was lost, rings that lost nothing give it only a quarter of their
time. The code is `gateway/recovery.py`.

## A lost city

The three spares mend three rings within 1.5 s. The other broken rings are merged 3 s later, since a city that was only
cut off for a moment [should not cost every cache](planning.md). But a gateway gives up on a broken ring after 2 s. In
that gap it saw three working rings, and filled them.

These are in virtual time, with rows that cost 1 or 1.5 ms so that short prompts stand for long ones. "Needed" is the
lost rows' cost, divided among the surviving rings.

| Perth is lost under | needed | the last stream is back: placed at once | placed late |
|---|---|---|---|
| 20 rings and 600 streams, with 4 gateways | 11.4 s | 27.2 s | 17.3 s |
| 8 rings and 75 streams (`tests/simulator/test_many_rings.py`) | 7.9 s | 25.8 s | under 15.2 s, its bound |

Our first two simulations showed no difference. Their rows were so slow that a ring was not yet counted as broken when
the merges came, so the gap never opened.

| also considered | |
|---|---|
| Merge at once when a whole site falls silent | It saves 3 s and closes the gap, but a cut of two seconds would then cost 20 s of prefill. |
| Move streams off the crowded rings afterwards | Each move throws away whatever was computed for it. |
| Send streams that share a prefix to one ring, one after another | It could save up to 30% of the rows of our mix. But a stream that waits for one ring starves beside those that take any. Not built. |

Gateways do not talk to each other, and a ring's status is a few tenths of a second old. So each gateway assumes that
every other has just sent a ring as much as it has itself.

At first a long queue held lost streams back whoever had caused it, for up to half of `--stall-s`. The audit showed that
one tenant's flood of prompts then froze another's streams for 35 s, which the ring's own fair queue would have served
in one. Now a ring is also given 60% of its capacity in lost streams by the clock, whatever its queue.

## A queue that the first stage cannot see

On real machines a mended ring was still given 10 s of work at once. Its first stage had survived, and found its old
streams in its prefix cache, so it reported no queue. It [learns that the new stage lacks those rows](prefix-cache.md)
only a trip later. Gateways now count a recovering stream's recalled rows as waiting until its first token comes.

## A lost stage

Leaving a lost stage's 300 streams to their mended ring disturbs nobody else, but takes 15 to 20 s. Spreading them at
once takes two or three, and gives every ring half a second of backlog. A ring with a backlog lengthens its steps and
stops drafting. Worse, all gateways chose the same ring first. Now rings whose waits are alike take turns, and each
gateway spaces what it sends to bystanders. In the simulator, with ten rings:

| | the last lost stream is back | the longest gap in any other stream |
|---|---|---|
| spread at once | 1.6 s | 0.40 s |
| **spread at a quarter of the others' time** | 3.1 s | 0.31 s |

With only four real rings the same gentleness took 27 s, since three bystanders have little to give. So it applies from
eight rings on.

[Ten thousand streams](ten-thousand-streams.md) has both faults on real machines. There the other rings lost 4 to 7% for ten
seconds, and the last stream was back from a lost city in 31 to 39 s, which misses our bound. Sharing prefixes is the
largest gain left: they were 30% of the lost rows. The place for it is probably the first stage, which could look in its
prefix cache again when a waiting prompt's turn comes, and not only when it is admitted.
