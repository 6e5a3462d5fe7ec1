# Sharing the interpreter between the step and the sockets

**The choice.** A worker's computing thread keeps the GIL until it enters a long kernel, so that the socket thread works while the layers run. With that, and less Python around each step,
`steady` went from about 12.5 tokens a second to 13.9, which is at least level with 0.4, though that copies no pages. It is **2.73 times off, which misses our aim of 2.8.**
Twins just miss theirs, and `lan` reaches its own. First tokens' p99 is still 0.04 to 0.17 s later than 0.4's, and we have not traced why.

## The problem

0.5 was [4.5% slower than 0.4](cost-of-0.5.md). Once the prompts have been prefilled, the first stage's cycle is real work: 18.9 ms, where its model says about 15. So all that copying adds falls on the cycle, and [a millisecond of that is 3%](real-time.md).
These are its milliseconds a step in 0.4, from 20 to 34 s into `steady`, on 32 cores (Zen 3).

| the computing thread | on the clock | on a processor |
|---|---|---|
| verdicts | 2.8 | 2.4 |
| deciding the step | 3.7 | 2.9 |
| admitting it, and the layers | 5.5 | 5.0 |
| the drafter | 5.9 | 4.6 |

The difference, 3 ms, is mostly waiting for the socket thread, which needs 3.4 ms a step. Kernels leave the GIL free for over 6 ms, so that need cost nothing.
But we had set Python's switch interval to 0.5 ms, and every compiled call gave the GIL away, even one of 100 µs. So the sockets' work landed in the middle of the step's own.

## What we changed

The first row is from one run that changed the interval every 0.8 s, on six busy cores. The next five are from replaying a recorded first stage, with the old and new code side by side on three threads each.
Both sent the same windows. We have only milliseconds for each change, and tokens a second for all of them together.

| change | ms a step, before | after |
|---|---|---|
| The switch interval, at 0.5 ms and at 10 (2 gave 18.8). We took Python's own, which is 5. | 19.9 | 18.3 |
| The ledger adds up at most 1,000 accounts a second | 0.27 | 0.08 |
| Threads share out a small drafter's rows, and not its matrices | 0.95 | 0.77 |
| Verdicts, with taps decoded by a kernel | 1.46 | 1.37 |
| Around the layers: one kernel looks for NaNs, and outputs are not copied | 0.55 | 0.46 |
| Noting rows on several threads. It showed nothing here, and 0.57 to 0.52 on eight. | 0.52 | 0.54 |
| Growing the trees keeps the GIL. This was the wait there, which we did not time again. | 0.7 | |

We feared that the longer interval would keep batches and verdicts waiting. But the time from a step to the one that uses its verdicts *fell*, from 261 ms to 254. On the later stages it makes no difference (12.52 against 12.50).
Not timed alone: pages exported in one copy, parity of one shard without arrays, and some shortcuts for each window.

## The result

This is `relay bench --workload steady.jsonl.gz`, with every output exact. Each run had 32 cores to itself, and the first two rows ran in turn. But off, across the cities, had 11 or 13 cores beside other clusters.
The host was busy during 0.4's first run, and the twins'.

| | median | slowest 1% | first token p99, s | off | on over off | aim |
|---|---|---|---|---|---|---|
| 0.4 | 12.69, 13.54, 13.88 | 10.10, 10.58, 10.71 | 0.57, 0.58, 0.56 | | | |
| now | 13.76, 13.92, 13.99 | 10.64, 10.68, 10.81 | 0.61, 0.62, 0.73 | 5.10 | **2.73** | 2.8 |
| twins, on eight machines | 17.05 | 13.28 | 0.52 | 5.21 | **3.27** | 3.3 |
| `lan` | 22.45 | 17.11 | 0.58 | 18.16 | **1.24** | 1.2 |

So a ring inside one city is 1.6 times as fast at 300 streams, where we wanted 1.75. With fewer cores, off made 5.02 and as twins 5.11, which flattered both ratios, and `lan` on 18 made 17.69 against 15.49.

These pairs ran once, side by side on 16 cores each, with eight threads on the first stage and three on the others, before the last of our changes:

| | | |
|---|---|---|
| `steady`, before and after, on a busy host | 10.96 | 12.24 |
| the same on `lan` | 17.17 | 18.93 |
| `steady` with no spares, and with | 13.29 | 13.08 |
| first tokens of 60 prompts of 6,000, with no spares and with: median; longest | 11.4; 22.8 s | 11.8; 24.0 s |

So [copying](partners.md) now costs `steady` 1.6%, and long prompts 3 to 5%. It needed no change of its own: its parcels mostly wait for the next kernel.

## The roofline

With Python free, the same scheduler makes 15.0, and with 2.6 ms at each hop, which off pays too, 14.6: 2.87 times off. We are at 0.95 of that.

- **The cycle.** The layers take 3.4 ms to read over 100 MB of KV cache. About 4.5 ms of Python is left, for 100 windows and as many verdicts, and no line of it takes 0.1 ms.
- **The hops.** A loaded one takes about 5 ms beyond its delay, of which 1 is the wire. The socket thread's time is two thirds interpreter, a sixth kernel and a twentieth cipher.
  Each step brings it six reads and ten polls of a link, mostly for heartbeats and acks.

What is left would need sequences in arrays, or the links in another process. We reckoned on running the kernels beside the verdicts, and did not build it: the socket thread now fills that time.

## What gained nothing

| idea | result |
|---|---|
| `haste` of 0.015, or 0 | 0.3%, or 0.7%, in virtual time. At 0 no n-gram draft leaves before the drafter has run, which predictable text needs. |

## Under a schema

**We hardly moved this.** The toy's `schemas` made 21.8 where the version before made 20.6, side by side on six busy cores, and 19.4 on eight slower ones. [The ceiling](trials.md) is 32. A trained model with no drafter gained nothing.

The guide used to review the candidates after every new draft, and the drafter's forecast then replaced them. It now leaves those of an unlikely draft to a drafter that has logits.
It also checks drafts as each level grows, so a sibling that drafts ahead of the stage finds the grammar's states ready. We have not measured that.

The toy's figures are real processes, two clusters at a time. SmolLM2-135M's are 48 requests in virtual time (`python -m experiments.grammar_drafts`).

| | toy: without; with | SmolLM2: without; with | |
|---|---|---|---|
| Review only likely drafts | 22.2, 20.7; 21.9, 21.5 | 12.1; 11.8 | Kept where there are logits. The toy's slowest 1% went from 11.1 and 10.3 to 12.8 and 11.5. |
| Grow the tree again from what the guide offers, up to three times a step (commit `3dfbe7d1`) | 22.6; 22.6 | 12.3; 12.1 | In virtual time the toy gained 6%, and 16 of SmolLM2's requests 3%, which misled us. |
| Fill spare candidates with the tenant's recent layout, and other splits of the forced text | | 11.8; 11.5 | A quarter fewer misses of layout, but they crowd out other candidates. |
| Charge a guided row 200 µs more | 20.5; 16.2 | | Our guess is that it multiplies the price's spikes too. |
| Never let the price under 0.05; under 0.08 | 20.5; 22.6, or 20.1 | | The total fell by 4%; 13%. It is fitted to one load. |

Eleven drafts are sent for each that is right, and each takes the guide about 100 µs, spread as thinly as the rest. SmolLM2 misses as many layout tokens as free ones.
