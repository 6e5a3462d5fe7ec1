# T300: While a flood fills a ring, it makes 0.65 of its output tokens a second

State: open

## How it showed

The audit's `flood-kill` counts output from the first refusal, about 3 s in, until 50 s. It sees 500 tokens a second, and P68 asks for 691.

## Cause

The ring is busy all that time, with prompts. Each stream needs 238 rows before its first token, and then makes one token a trip. So 691 tokens a second take about 250 streams, which is 26 s of prefill alone.
Virtual time gives the same: by spans of 10 s, 102, 308, 492, 657 and 813 tokens a second, with the stages 99.6% busy.

## Fix

None was found. Only faster streams could help. Shorter steps make trips shorter, but pay each step's fixed cost more often. Drafts take rows from the prompts.
We tried both in virtual time, with the audit's flood and costs, and the toy's own drafter:

| | until 50 s | from then on |
|---|---|---|
| As it is: steps of 53 ms, and no drafts | 504 | 821 |
| Steps of 30 ms | 579 | 730 |
| Steps of 20 ms | 547 | 662 |
| Drafts at a fixed price of 0.5 | 598 | |
| of 0.3 | 571 | |
| of 0.5, and steps of 35 ms | 600 | |

None comes near 691, so none was kept.

An independent audit on eight cores, with seed 8301, saw the same: 506 in `flood-kill`, and 505 in `flood-cold`. Its `flood` kept the bound, with 712 and 796.

## Test

`test_a_flooded_ring_makes_nine_tenths_of_its_tokens_a_second_from_its_first_refusal_on` is expected to fail.
