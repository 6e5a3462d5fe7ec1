# Three known failures of speculation

Others who speculated across slow links have reported these three. Here is each, before and after.

    make plots    # about 25 CPU-minutes; ARGS=stale-windows draws one

Every figure here is the production ring run in virtual time (`experiments/traced/`), on tokens and drafts
recorded from the toy and the drafter that it then had, at commit 797efdd. Python's own time is left out, so real clusters
are slower, above all for the fastest streams. Runs are deterministic, but any small change moves a median by
about 0.5%. The command prints every number. A request has 400 to 600 tokens.

The "before" is a benchmark arm (`experiments/failures/windows.py`): one window of up to 8 drafts in flight, from
a drafter on the last stage and the n-gram index. After an *early reject*, one before the window's last draft, two more trips
go round before the next window. It keeps our batching, and its repair trips run no rows, so it is flattered.

## Reject storms

![Speed and rejects, by link delay and by accept rate](../docs/plots/reject-storms.png)

Median speed over speculation off, with 300 streams:

| each hop | 1 ms | 10 ms | 20 ms | 40 ms | 60 ms | rejects a request |
|---|---|---|---|---|---|---|
| `steady`, fixed 8 with repair | **0.49** | **0.61** | 0.68 | 0.72 | 0.73 | 186 early |
| `steady`, ours | 1.23 | 1.70 | 2.16 | 2.79 | 3.25 | 50 to 66 |
| `storm`, fixed 8 with repair | 0.81 | 1.01 | 1.12 | 1.24 | 1.26 | 121 early |
| `storm`, ours | 1.82 | 2.84 | 4.00 | 6.27 | 7.88 | 27 to 49 |
| synthetic 90%, fixed 8 with repair | 1.66 | 2.09 | 2.43 | 2.77 | 2.90 | 42 early |
| synthetic 90%, ours | 1.25 | 1.96 | 2.66 | 3.83 | 4.68 | 40 to 49 |

The real rows compare drafters as well as protocols. The synthetic ones give both arms the same draft at each
position, right by a coin's toss, so only the protocol differs. On `harbourline`:

| synthetic chance that a draft is right | 0.1 | 0.3 | 0.45 | 0.6 | 0.75 | 0.9 |
|---|---|---|---|---|---|---|
| fixed 8 with repair | **0.37** | **0.47** | **0.60** | 0.82 | 1.32 | 2.77 |
| its early rejects a request | 449 | 349 | 273 | 196 | 117 | 42 |
| ours | 1.04 | 1.29 | 1.56 | 1.91 | 2.49 | 3.83 |

**Does it really lose 40%?** Yes, in two places: when each draft is right 45% of the time or less, and on fresh
text with 300 streams and hops under 10 ms, where its wasted rows count as well as its trips. On fresh text between
cities it loses 27 to 32%. It breaks even at about 0.67.

**It does not lose at 90%**, at any delay. Nor can a request of this length have 200 early rejects at that rate: 200
go with a rate of 0.6 or less. Our lone streams of `steady` had 222 each, and lost 29% with 40 ms hops.

**Where we lose to it.** At a synthetic 90% with 1 ms hops the fixed window wins: 1.66 against 1.25, and for a lone stream
4.8 against 2.9. With 300 streams it is still just ahead at 10 ms. It is handed eight good drafts at once for nothing,
while ours pays for its drafter and gets one a step.

## Batch starvation

![The easy streams' speed, without and with the hot ones](../docs/plots/batch-starvation.png)

`starve` mixes greedy streams, which loop and are easy to draft, with hot ones whose prompts only look predictable.
Median tokens a second:

| | easy, alone | easy, beside the hot | hot | total | first token's p99 |
|---|---|---|---|---|---|
| `harbourline`, off | 5.4 | 5.3 | 5.3 | 1,184 | 0.39 s |
| fixed 8 with repair | 30 | 29 | 5.2 | 970 | 0.42 s |
| fixed 8, no repair | 37 | 34 | 7.5 | 1,546 | 0.47 s |
| ours | 307 | 263 | 13.5 | 2,619 | 0.46 s |
| `busy`, off | 5.3 | 5.0 | 5.0 | 1,149 | 3.2 s |
| fixed 8 with repair | 25 | 19 | 4.6 | 898 | 7.9 s |
| fixed 8, no repair | 28 | 19 | 6.1 | 1,356 | 10.4 s |
| ours | 46 | 19 | 8.6 | 1,904 | 3.2 s |

On `harbourline` the hot streams cost the easy ones 6 to 8% under fixed windows and 14% under ours. What starves an easy stream
there is the window itself: it could use hundreds of rows a trip, and gets nine. Ours leaves it eight times as fast.

On `busy` ours does not shield the easy streams. They lose 60%, and end level with fixed windows. Prompts outrank
drafts, and with the hot streams' added they all but fill that ring for 20 s. Fixed windows keep drafting, and make
the first token wait three times as long as ours or off's. The hot streams' own drafts cause only [a tenth of the loss](bugs/f301-easy-streams-on-a-busy-ring.md).

## Stale windows

![Wrong rows, and what spares them](../docs/plots/stale-windows.png)

Two things keep a stage from running rows that are already known to be wrong. A rollback raises the *fence* as it
arrives, which drops the stale windows queued ahead of it. And the last stage *skips* every row that descends from a
mismatch. With 300 streams of `steady`:

| | wrong rows sent | windows fenced | rows fenced | rows skipped | median: neither, skipping, both |
|---|---|---|---|---|---|
| `harbourline` | 344,816 | 5 | 5 | 313,583 | 14.65, 14.83, 14.83 |
| `thin` | 103,785 | 10 | 18 | 97,093 | 10.12, 10.22, 10.20 |
| Perth's rows cost three times as much | 98,161 | 271 | 1,225 | 89,209 | 10.07, 10.10, 10.17 |
| Perth pauses for 0.5 s in every 3 | 338,260 | 2,376 | 5,694 | 295,325 | 11.16, 11.29, 11.35 |

**The fence saves next to nothing.** Links keep their order, so a stale window is always ahead of its rollback, and is
caught only where both wait in one queue. The first stage paces itself so that queues do not form. Even behind a pause
the fence drops 2% of the wrong rows, and no median moves by more than the noise. Epochs are there to keep the output
right when windows are repeated or lost, not to save time.

**The last stage skips 87 to 94% of the wrong rows**, and that is worth about 1%, because the three stages before it have run them
all the same. What really limits the waste is the price: with a slow stage or link, the first stage sends a third as many
wrong rows.

## What the floor costs

Keeping every stream at 0.95 of its speed without speculation takes some of the gain:

- Speculation starts slowly, and stops early where it barely pays. So it gains less over short answers and short links, and a head or sibling reads less of each prompt when streams are many.
- While one stream in a hundred gains nothing from drafts, or asks for none, the others' are held back. On a busy or nearby ring they then lose most of their gain.
- Output under a JSON schema gains less, since the model chooses its own spacing.
- On a ring of up to 100 streams, a very short answer holds the others' drafts back while it runs. In virtual time, one every 3 s costs 32 streams about a tenth of their speed.
