# F740: On a thin link that prompts nearly fill, one draft could cost a tenth of the speed

State: mended

## How it showed

Running `python -m tests.simulator.floor 10000:10200` again for [F300](f300-under-the-floor.md). Seed 10073 made 0.929 of off for the median, and 0.900 for the slowest stream.
Only the seeds near the floor had been run after the last fix, and this had not been one.

## Cause

Only one draft left while the link was full. The first stage paced committed rows as if a batch had no bytes of its own, and here those were a third of each. So it overfilled the link, saw the queue,
slowed too much and began again. The slightest delay moved those swings, so the slowest stream of a pair made anything from 0.78 to 1.14 of off.

## Fix

A step's pace counts its batch's own time on the slowest link. Over nine pairs the slowest stream makes 0.91 to 1.01, and the seed's own three give 0.951. What remains is F300's luck.

| tried instead, or besides | why it was not kept |
|---|---|
| Whole steps while prompts wait, on a thin link too | The first token's p99 of `steady` on `thin` went from 3.9 to 5.9 s. |
| The link's meter leaves a batch's fixed cost out of a backlog | Streams were a seventh slower, with speculation or without. |
| A backlog overrules the meter's fit only if they differ twofold | Pairs differed no less: 0.94 to 1.14. |

## Test

`test_committed_rows_wait_while_their_batches_own_bytes_overfill_a_link`.

## Cost

None was seen. That ring's streams are a quarter faster, and `steady` on `thin` gains 2.34 times, for 2.33.
