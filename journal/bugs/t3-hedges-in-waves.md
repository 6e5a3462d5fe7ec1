# T3: With twins, a lost stage could cost more than a second

State: partly mended. The waves were one cause of five. The misses of a single stream, which the audit saw most often, had nothing to do with the fault.

## How it showed

In virtual time, 300 streams with dear rows saw gaps of 1.46 s. In the audit, `twins-300` saw 1.07 to 1.52 s, and `twins` up to 1.77 s, each time in one stream.

## Cause

We traced every long gap in both scenarios, at the gateway and at the first stage.

| where the time went | how much | why |
|---|---|---|
| One stream stalled on a sound ring | up to 1.5 s | A worker's delay line let a message pass an earlier one when its event loop was late. The verdict that came early was dropped. The first stage then waited for the stream's *latest* batch to return, and each further draft put that off. No hedge was made, since the ring answered others. |
| Before the first hedge | 0.56 to 0.62 s | The timeout allowed for the longest step at every stage, though no prompt was there to cause one. And a status that only repeated what tokens had shown put off the alarm by up to 0.1 s. |
| Later waves | up to 0.6 s | Hedges could be owed the spare share of one timeout, and lowered that share themselves. The newest placement went first, prompts among them. |
| At the twin's first stage | 0.18 s | It read all 150 hedges before its next step. |
| A move | a trip | The new placement won as soon as it repeated the latest token, just as the old one was about to bring the next. |

## Fix

The delay line keeps one queue (`worker/delay_line.py`). Only emulated profiles hold messages there, but a broken link can lose a verdict anywhere.
So a stream is rebuilt once the batch with its newest *committed* token is back (`ring/scheduler.py`), and one that is later than a second trip
and the ring's queue explain is hedged (`Ring.passed_over`).

A token is overdue by the steps that the waiting work can cause. Hedges go longest gap first and prompts last, within the share of three
timeouts that the twin had spare before they came. A full twin still gets none. A worker reads messages for 20 ms, or as long as its last step took, and then steps.
A placement wins only with a new token. And a first stage sends no drafts while streams are resuming on it at over 80 a second
(`ring/scheduling/token_budget.py`), since each draft would delay a stream that is late already.

With seed 61, the audit's `twins` saw at most 0.82 s, and `twins-300` 0.97 s on cores that were 95% busy. What sending no drafts gains was not measured by itself.

Twins without room for each other's streams once made some wait 154 s. That did not show again: with caches that hold half of the streams, the longest
wait is 9 s with a spare and 11 s without.

## What is left

The independent audit of `9e3fc46` kept the bound with 120 streams. With 300 it saw 1.10, 1.14 and 1.65 s, while the host took an eighth of the processors' time.
So the bound has no slack there. In virtual time the gap is 0.50 s with cheap rows, 0.99 s at 320 µs a row, and 1.08 s at 400, since the twin must compute each stream's last page.
Four streams' gaps of over 1.5 s, after the first stage was cut off, are not explained.
The slower case is expected to fail, in `tests/known_issues/test_time.py`. We tried three remedies on it, at 520 µs a row, and kept none:

| | longest gap, s |
|---|---|
| as it is | 1.63 |
| the first stage holds a page back for two batches, and not six | 1.62 |
| no limit on hedges, which would swamp a full twin | 1.41 |
| pages of 8 slots, which mirrors what is now half a page | 0.999 |

So mirroring unfinished pages would help where rows are dear. But halving the page doubles every cost of a page, and leaves no slack. And we did not build the real thing: an unfinished page
has no key, and holds drafts that may yet be rejected, so a mistake there would give wrong tokens. Nor should it help the audit's toy, whose last pages take about a tenth of a second.

Since then a stage that closes its link is hedged at once, and with no limit but a window. That took the slower case to about 1.3 s. The rest is work: the twin computes
some 1,500 rows of unfinished pages, which is 0.8 s, beside its own streams and before a trip. So that case is still expected to fail.

After [T302](t302-stage-lost-in-a-flood-is-late.md) it is 1.45 s. The audit's `twins-300`, with seed 612 on four cores that were 98% busy, saw 0.83 s for a pause, 1.10 for a kill and 1.62 for a cut.
The toy in virtual time has 0.54 s for that kill and 0.70 for that cut, so the rest is probably [waiting for cores](t569-times-on-too-few-cores.md).

On eight cores that were 86% busy, an independent audit's `twins-300` with seed 8301 kept the bound: 0.58 s for a kill, 0.65 for a pause and 0.67 for a cut.

## Test

`tests/simulator/test_gaps.py`, `tests/ring/test_time_floor.py` and `tests/ring/test_reading_between_steps.py`.

## Cost

On lightly loaded twins, a hiccup of a quarter of a second starts some hedges that are then withdrawn. The twin's own streams go without drafts for a few tenths of a second. `RingStatus` has a new field.
The twin must compute each stream's last, unfinished page, so where that alone takes half a second, the gap is 0.98 s, and no order of hedges can shorten it much.
In the audit's `flood-twins` with seed 92, 12% of the streams were hedged before any fault, where P72 allows 1%. Such a hiccup is the likely cause, but hedges are not logged.
That is fixed: a gateway [waits out a silence](../partners.md#twins) for as long as hedging would cost, which makes a real pause of busy twins up to 0.25 s longer.
