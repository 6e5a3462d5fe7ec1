# F300: Speculation falls under 0.95 of off

State: partly mended. Thin links are priced, and the slowest stream bounds what is spent. A short answer can still lose one wait by luck.

## How it showed

An independent review of `df50ad1e` found that no test held five misses among 200 drawn rings, a 360M sibling's, or that of short answers on `saturated` (P5).
See also [F6](f6-reading-is-not-priced.md), [F9](f9-late-first-tokens-on-thin.md) and [F13](f13-slow-after-a-rest.md).

## Cause

- **A thin link was taken for a fast one,** at 0.04 ms a row and not 0.85. Its first large batches looked like a longer route, so the meter learned that they were free.
  And the fit's prior held a slope near zero however plain it was.
- **The floor hardly counted the time** for which a token's own batch holds each link with drafts.
- **Nothing bounded a stream's loss.** The ledger went by the mean, so some streams' savings paid for drafts that slowed the rest. The floor's charge came a trip late,
  and streams that were behind did not pay it.
- **The ring stayed slow after a rest** ([F13](f13-slow-after-a-rest.md)).

## Fix

- A batch over twice as large as any before is never taken for a longer route. A slope of over three standard errors is believed.
- `ring/drafting/draft_delay.py` counts the drafts that cross each link with a token.
- The floor works out the slowest stream's *reserve*: what is left of 4% of its whole answer. The ledger's funds never exceed it, and speculation rests when the last trip's cost does.

| the slowest stream, over off | before | now |
|---|---|---|
| Seed 9136: a poor sibling, and predicted streams, on thin links | 0.925 | 0.976 |
| 9192: one stream that is never guessed, on thin links | 0.935 | 0.978 |
| 9042: wrong n-gram drafts on short, thin links | 0.944 | 0.962 |
| 9016 and 10014: answers of 16 tokens among expensive prompts | 0.946, 0.935 | 0.970, 0.969 |
| Eight tokens that are never guessed, on `saturated` | 0.929 | 0.970 |
| 9070 and 10125 | 0.945, 0.948 | **0.948, 0.948** |

The link's meter alone gave 0.955 for 9042, and 0.961 for 9192.

| `python -m tests.simulator.floor` | misses before | now |
|---|---|---|
| `9000:9200`, on which the causes were found | 5 of 200 | 1 of 200 |
| `10000:10200`, of which only those near the floor were run again | 2 of 200 | 1 |
| `11000:11200`, first run after the last change | 0 of 200 | 0 of 200; the lowest is 0.955 |

Misses were rare before, too, so the last row alone shows little.

## A second fix

In 9070, wrong drafts delay a token by 21 ms. It then waits behind a prompt, and its answer of eight tokens loses 13%. In 10125 a request's first token comes a tick of 0.1 s later, with a small KV cache.
Any delay does that. With speculation off on both sides, making every cost and hop 2% longer gives 0.940 and 0.958.

Each had a cause that could go. A new ring's price for drafts started high, but fell within 1.5 s, in which 9070 commits four tokens. So it drafted on a prior of one in five, where the truth is one in 64.
That fall now also takes 64 tokens, of which an accepted draft counts for 17. And a request that lacks pages is now tried again as soon as one of its gateway's streams reaches its `max_tokens`, and not at the next tick.

| the slowest stream, over off | 9070 | 10125 |
|---|---|---|
| Before | 0.948 | 0.948 |
| With no wait for a tick | 0.948 | 0.968 |
| With the longer slow start too | 1.000 | 0.991 |

A least price of 1.5 over the shortest answer's tokens also mended both. But it cost short answers 3% of their speed and would never end, so it was not kept.
Running the old seeds again also found a third miss, of 0.900: [F740](f740-small-batches-overfill-a-link.md).

## A third fix

After the second fix, two of 200 new rings from seed 12000 missed the floor for the median: 12057 made 0.945, where it had made 0.970, and 12064 made 0.946. Both have answers of 8 or 16 tokens.
In 12057, n-gram drafts left on a prior that faded too slowly. A right one lets queued prompts start sooner, and they delay the median stream's last tokens.
So a ring's prior for n-gram matches now weighs as much as one observation, and not four. 12057 makes 1.000.

| `python -m tests.simulator.floor` | misses before | now |
|---|---|---|
| `9000:9200` | 0 of 200; the lowest is 0.962 | 0 of 200; the lowest is 0.954 |
| `12000:12200` | 2 of 200 | 1 of 200 |
| `13000:13120`, first run after the change | not run | 0 of 120; the lowest is 0.951 |

The two lowest rings came closer to the floor: 9136 made 0.964 before, and 13115 made 0.957. So this mends one miss, and does not show that misses are rarer.

## What is left

12064 still makes 0.946. Hardly a draft leaves there. Noting shifts the stages' phases by milliseconds, and two streams that would share each step take turns instead.

A drawn ring's figure is the mean of three pairs. A single pair with answers of eight tokens can still miss by luck: one of 10073's makes 0.909, though only one draft leaves while its link is full.
The real run with a 360M sibling at 32 streams has not been repeated.

## Tried

| change | why it was not kept |
|---|---|
| The reserve is worked out from the ledger's costs, and not from the floor's lead | `steady` on `lan` fell from 1.35 to 1.18, and the eight tokens made 0.942. |
| Drafts stop at the reserve, but with no rest | They start and stop over and over. The median of 9136 was 0.949. |
| The last trip's cost is taken from the funds too | No miss fewer, and 18% lost beside answers of 16 tokens, where now 9% is. |
| No chunk is noted for an answer that will end before the queue of prompts does | 12064 makes 0.944. |
| Sparing fewer streams the charge, or sharing a row's delay over fewer steps | 9136 reached 0.941 at best. |

An independent audit's `speed`, with the toy on eight cores and seed 8301, gave at least 1.13 on `lan` and 1.72 on `harbourline`.

## Test

`tests/ring/test_cost_meter.py` has the links, `tests/simulator/test_floor_at_random.py` the seeds, and `tests/simulator/test_slowest_stream.py` the eight tokens.
`tests/known_issues/test_speculation.py` has 12064 and the single pairs of 10073, and is expected to fail.

## Cost

All of this is in virtual time, and with the fixes for F9 and F13.

| the median stream, over off | before | now |
|---|---|---|
| `steady` on `harbourline` | 2.853 | 2.853 |
| On `thin`, `busy` and `lan` | 2.330, 1.907, 1.351 | 2.332, 1.907, 1.359 |
| The geometric mean of `9000:9200` | 1.158 | 1.155 |

A very short answer has little reserve, so on a ring of up to 100 streams it holds the others' drafts back while it runs. With one of 4 tokens every 3 s,
32 streams of `steady` lose 12% of their speed, and with one of 16 tokens, 9%. Where all answers have eight tokens and one is never guessed, a gain of 1.45 fell to about 1.1.

After the second fix, a lone stream on a new or repaired ring sends only its likelier drafts until about four have been accepted. With a slow start twice as long as was kept,
the 155 drawn rings with answers of 8 or 16 tokens gained 1.07 times, for 1.09.

The third fix keeps the gain. Over `12000:12200`, the geometric mean of the median stream's gain went from 1.160 to 1.162, and single rings moved by -12% to +8%.
On the toy's recorded text (`experiments.traced.sweep`), 12 cases of `steady`, `repetitive` and `storm` moved by -4% to +5%, and those of `steady` by under 1%.
