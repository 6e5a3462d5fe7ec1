# A link sends what its path can carry

**On a line of 0.25 Mbit/s, frames now fill 0.54 to 0.93 of it, where they filled 0.31 to 0.91, and its overflow falls from up to 85% to under 9%.**
A link that sees a full path over eight rounds shrinks its window to as little as two packets, and sends no parity.
On real packets, eight streams of the toy went from 0.3 tokens a second to 19 to 26 once the backlog had drained. `--tcp-only` gives 21 to 28.

## The problem

Congestion was judged a round at a time, and eight lost packets a round were excused as chance. A round on such a line has about five. So all its loss counted as random,
which called for parity, which added to the loss. The window also never fell under 48 kB, three times the line's buffer. And after one loss, every ack carried a bitmap of up to 512 bytes.

## What was tried

`python -m experiments.transports.thin` is one hop in virtual time. These are shares of what the line could carry at 0.25 Mbit/s, with the share of packets that overflowed.

| buffer, streams, random loss | before | window and priced parity | and repeated jumps | and heavy loss with no queue | final |
|---|---|---|---|---|---|
| 2 kB, 8, none | 0.31 (79%) | 0.68 (7%) | 0.86 (1%) | 0.86 (1%) | 0.89 (0%) |
| 2 kB, 8, 1% | 0.31 (78%) | 0.32 (79%) | 0.32 (79%) | 0.81 (3%) | 0.82 (2%) |
| 16 kB, 8, none | 0.52 (0%) | 0.88 | 0.88 | | 0.88 |
| 16 kB, 8, 1% | 0.52 (0%) | 0.54 | 0.54 | | 0.54 |
| 16 kB, 100, none | 0.86 (60%) | 0.92 (1%) | 0.92 (5%) | | 0.92 (5%) |
| 256 kB, 100, none | 0.60 (0%) | 0.92 | 0.92 | | 0.92 |

- **The window.** A small floor for every link was not tried: on a fast path, a paused receiver looks like an overflow, and the floor is what lets it recover at once. So the floor falls only when most of eight rounds overflow.
- **Repeated jumps.** A rise of 40 ms in the delay was taken for a longer route. One full packet takes 48 ms on this line, so the least delay climbed to the top of the queue, and no queue was seen. A second jump within 3 s now undoes the first. Pacing single packets came in the same step.
- **Heavy loss with no queue.** With a buffer of one packet, 85% was lost and no delay showed. Loss over a half now counts too.
- **Priced parity lost.** We first gave a block parity until the next packet cost more time than it saved. That did well in virtual time, and failed on real packets: 1 to 5 tokens a second.
  The line also carries the heartbeats of three idle links. Each had learnt from the first flood that packets are lost in long runs, and sent nine parity packets with every heartbeat.
  Now a full trickle gets none and forgets what it learnt, and a light link learns nothing from a round that loses over a quarter.
- **Acks** tell only of the gaps of the last two to four seconds, so ranges were not needed. Telling each gap in only eight acks hid some loss on a busy link of 32 Mbit/s.

The row that stays at 0.54 has its eight streams in step, so the line idles for the rest of each trip.

## What is left

When a busy link narrows, it has about a megabyte of drafts in flight, which takes 15 to 35 s to pass. TCP has the same backlog: its longest gap was 17 s, and ours 13 to 25 s.
Means over the last 40 s of a minute depend on that, and so on how fast the ring had been: 21.0, 19.5 and 10.3 tokens a second on three versions of this change, and 24.9 and 14.2 for `--tcp-only`.
These ran on a loaded Xeon (Ice Lake). Dropping stale drafts from a link would end that. Where a third city has a better path, the link is now forwarded instead.

A light link behind somebody else's queue of over 45 ms also goes without parity, so there a lost packet costs a round trip.
