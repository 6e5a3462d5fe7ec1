# Unequal twins, and seven machines

**Twins now share streams by one measure of speed, which the router and the moves both use. Slow machines are gathered in one twin. When one machine of eight is lost under load, the other three serve as a short ring.**
In virtual time that ended the needless moves, and seven machines were as quick as eight. [Real machines](eight-machines.md#sixteen-zen-4s) showed the sharing and the short ring, but not the exchange.

## The problem

[The first runs on eight machines](eight-machines.md) showed four kinds of waste.

| seen | cause |
|---|---|
| 311 moves for 481 requests | The router went by each ring's fitted cost of a row, and the moves by counts alone. The fit follows the last few steps: one ring's said 0.73 ms beside 0.38, while their trips were equal. |
| A ring with a slow stage kept its streams | Steps merge at a slow stage, so it stayed under a straggler's ratio of three. The moves then gave back what the router had kept from it. Over that ratio, it was emptied, seemed well, and was filled again. |
| Both rings were slow | Each had one machine whose host took its time, in different cities. |
| Three of seven machines stood idle | They were spares again, beside a ring with 300 streams. |

## What changed

1. **One speed** (`placement/speed.py`). It is a mean over ten seconds, of each stage's cost of its usual step. The moves ask only what the router would have done, so they have nothing to correct.
2. **A slow stage is no straggler while its twin needs the help,** and there is no spare, until it is ten times as slow. So a machine that is up to three times as slow may also become a twin, where 1.3 was the limit.
3. **Twins exchange machines** (`control/planner/regrouping.py`) where that gains 30%. Both begin a new generation, so each stream's last page is computed again.
4. **A stopgap** (`control/planner/stopgaps.py`) is made only of a former twin, and only beside a crowded ring. With room to spare, the same machines are worth more as partners.
   It does not grow back as other short rings do, which would stop its streams for a whole prefill. It drains into the other ring, and its machines are then paired as any spares are.

## Results

`python -m experiments.twins.unequal` has 100 chats in virtual time, with speculation off, on rows that cost three times a Zen 5's. Each line is one run of 45 s, or of 60 s where it has a star.

| | median | slowest 1% | total | streams | moves |
|---|---|---|---|---|---|
| One stage four times as slow: before* | 3.14 | 2.82 | 304 | 98, 3 | 228 |
| with a mean of the row's cost, and no straggler* | 3.62 | 1.90 | 297 | 60, 38 | 0 |
| and by the usual step | 3.39 | 2.59 | 316 | 74, 25 | 0 |
| and ratios in full, as it is now | 3.31 | 2.77 | 317 | 79, 20 | 0 |
| One stage twice as slow: before | 3.70 | 2.78 | 331 | 54, 46 | 0 |
| now | 3.49 | 3.13 | 337 | 66, 34 | 0 |
| A machine lost: four stages and three | 3.87 | 3.66 | 386 | 51, 49 | 0 |
| the 45 s after it is back, with a longest gap of 0.9 s | 2.80 | 2.20 | 307 | 53, 46 | 98 |
| twins again | 3.82 | 3.72 | 377 | 50, 50 | 0 |

Sharing by speed trades some of the median for the slowest. The short ring is as quick as a whole one here, since it no longer goes to Perth.

## Wrong guesses

- **That a mean of the fitted cost of a row would do.** Where steps have few rows, the fit keeps near what the worker timed as it joined, and puts a slowdown in the fixed cost. A stage four times as slow kept 38 streams of 100.
- **That noise could be taken off every ratio.** The router divided each by 1.3, so a ring that was twice as slow counted as 1.54. Ratios over 1.7 now count in full.
- **That an exchange would cost under 2.5 s.** It is half a page for each stream of the slow twin, and two trips: 2.6 s in the test, whose slow rows take 12.5 ms. That miss is [open](bugs/t2230-an-exchange-overruns-its-gap.md).

## Not tried

- **Splitting the layers by measured speeds.** It empties the KV cache, twins must split alike, and a host's load changes within minutes.
- **Going by measured trips.** Drafts fill a light ring, and a long prompt swings its trip ([routing](routing.md#wrong-guesses)).
