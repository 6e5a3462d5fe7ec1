# F2121: A stream that got no drafts kept its loan, and fell under the floor

State: mended in virtual time.

## How it showed

The sibling is right four times in five for 15 streams, and never sure of a token of the sixteenth. That one made 0.93 of off over 200 tokens. Before [the loans](../guards-that-lend.md) it made 0.975.

## Cause

- Only rejects shrank a loan, and a stream that is sent no drafts has none.
- It was behind, so the sibling was asked about it in each trip, and now before its step. The guard spread that pass's time over all streams, and so saw under half of this one's delay.

## Fix

The loan also ends after 16 tokens that put the stream further behind, with no right draft between. A pass before a step counts in full against the tokens in that step.
[The stream's outlook](../lending-by-outlook.md) has since replaced that counter.

Each figure is one seed, on over off. The chats are those of `experiments.siblings.sustained`, and the slowest 1% are of single answers.

| | before | with the loan ended | and the pass counted |
|---|---|---|---|
| That stream, over 120 and 200 tokens | 0.938, 0.929 | 0.957, 0.946 | 0.966, 0.963 |
| 64 chats with AVX2: the median | 1.19, 1.22, 1.15 | 1.20, 1.25, 1.22 | 1.22, 1.17, 1.22 |
| their slowest answers | 0.97, 1.00, 0.97 | 0.98, 1.05, 1.02 | 1.00, 1.00, 1.02 |
| 150 chats on a Zen 5: the median, and the slowest answers | 1.26, 0.96 | 1.27, 1.00 | 1.27, 1.02 |
| 64 with AVX2, of which a quarter hit 0.2 and the rest 0.8: the slowest answers | 0.89, 0.97 | 0.95, 0.98 | 0.96, 0.97 |

Ending its catching up too gave that stream 0.964, but the 64 chats' median fell to between 1.07 and 1.14. Letting a right draft repay only three tokens gained nothing.

## Test

`tests/simulator/test_sibling_under_load.py`.

## Cost

While such a stream runs, the others are held back [as they were before](f4-hard-stream-pays.md#cost). In one run their median fell from 2.7 times off to 1.1, with the first change alone.
