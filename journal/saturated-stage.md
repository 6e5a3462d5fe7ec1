# Why first tokens waited when a later stage was the slowest

**The problem.** SmolLM2 with 300 streams, on four machines and its real compute, ran at 1.69 times off. But its first
token's p99 was 14.7 s against off's 2.6. We took it that drafts were crowding out prompts.

**The choice.** They were not: no draft was being sent. The ring was short of capacity for prompts, in two ways. [The
split](splitting.md) followed noise and overcharged the last stage, so some stage had 10 or 11 layers where 8 would do.
And whenever that stage was not the first, the first fed it in slivers. Now it waits until the bottleneck has room for
half a step. In three alternating pairs, the p99 was then 1.0, 1.0 and 2.0 s with speculation, and 0.9, 6.0 and 2.1
without.

## How we knew

300 prompts in 20 s are about 9,000 rows a second, and 8 layers on such a machine manage 10,000 to 17,000. So close to
capacity, a tenth lost is seconds of queue. We logged the ring's status every two seconds. These are the worst seconds
of each run, on four virtual machines of 8 cores, with answers cut to 200 tokens:

| | split | drafts a second | steps a second | µs a row, at the slowest stage | first token p99 |
|---|---|---|---|---|---|
| on, as it was | 8, 9, 8, 5 | 0 | 230 to 320 | 100 to 140, the third | 7.8 s |
| off, as it was | 11, 9, 7, 3 | 0 | 27 to 48 | 80 to 105, the first | 2.0 s |
| on, with an even split | 8, 8, 8, 6 | 0 to 550 | 34 to 52 | 70 to 76 | 1.2 s |
| on, with half steps | 8, 9, 8, 5 | 0 to 5 | 56 to 70 | 88, the third | 1.3 s |

The first stage paces itself by the slowest stage or link: it may send a step's rows, less those that the bottleneck has
yet to get through. If it is the bottleneck itself, that is always a whole step. If it is not, every verdict that woke
it found room for about 25 more rows, and it sent them. Each such batch made another verdict, so the ring settled at 300
steps a second. Every batch costs each stage its packets, its checks and its Python, so rows grew dearer and the room
smaller. Off had escaped only because its first stage happened to get the most layers. Waiting delays nobody, since the
rows would have queued at the bottleneck.

The toy's first stage is always its slowest, so its figures do not move. On `thin`, where a link is, the median stayed
within 1% in virtual time, and off's first-token p99 went from 3.3 to 3.8 s. That figure swings by a fifth with any
small change.

## What is still fragile

These machines share their hosts. One's cost for a row drifted between 65 and 110 µs within a run, and in one run the
hypervisor took 12 to 21% of the time. The queue then grows with speculation or without, and with no draft in flight.
Apart from the three pairs, and the runs of the next paragraph, the p99 since the change was 1.3, 2.5, 9.6 and 9.6 s
with the distilled drafter, 1.6, 1.7 and 4.0 s with retrieval, and 1.3 s once with speculation off. So **the bound is
not met in every run**, and one pair near capacity says little.

The table above is one run a line, and has a confounder too. Its first line, like one of those 9.6s, was the first run
on new machines, whose memory the host may not yet have supplied. The slivers are plain in the step rate, but we cannot
say how much of the 7.8 s was theirs. A first stage that drafts touches a third more memory for each prompt than one
that does not, so that is where we would look next.

A later change of ours allocated each layer's scratch arrays afresh. The allocator gave them back to the system every
time, and page faults made prompts 2.5 times slower (p99 8 to 13 s). Scratch is now shared by a step's layers, and kept
between steps.

## What bounds the median

It is 1.9 to 2.0 times off, and the goal was 2.5. Once the prompts are in, the first stage is never idle and the others
are half idle. A profile gave 48% of its time to its layers, 33% to the drafter, and the rest to scheduling and
verdicts.

| tried | result |
|---|---|
| The drafter's large matrices in 8 bits (kept) | A pass over four rows takes 0.55 of the time, with the same hit rate. |
| Six layers on the first stage: 6, 8, 8, 8, drafting by retrieval | 7.65 tokens a second against 8.41. The last stage becomes the bottleneck while prompts arrive. |
| The price times 0.6; steps half as long | Within 1%, though in the runs that the page faults slowed. |

The drafter and the scheduler cost as much as nine layers, so the first stage should have about four. But then another
would have nine, and prompts would lose an eighth of the ring. A fifth machine for drafting, or a drafter that reads out
fewer tokens, is the way to 2.5.
