# F300: Speculation falls under 0.95 of off

State: open. Each miss that virtual time shows now has a test.

## How it showed

An independent review of `df50ad1e` found that no test held five misses among 200 drawn rings, a 360M sibling's, or that of short answers on `saturated` (P5).
See also [F6](f6-reading-is-not-priced.md), [F9](f9-late-first-tokens-on-thin.md) and [F13](f13-slow-after-a-rest.md).

## Cause

These are from traces of each step. Only 9192's is confirmed by a change that removes the miss.

| case | slowest, over off | what the trace shows |
|---|---|---|
| Seed 9136: a poor sibling, and predicted streams, on thin links | 0.925 | Streams that are behind are spared the floor's charge. So drafts and the sibling's passes go on for 3 s at the highest charge, paid for in the ledger by the predicted streams' savings. |
| 9192: one stream that is never guessed, on thin links | 0.935 | A row's time on a link is taken for 0.05 to 0.4 ms until drafts have filled it. It is then found to be 1.1. |
| 9042: wrong n-gram drafts on short, thin links | 0.944 | The ledger stops when it has counted 2%, and by then 4.6% is lost. It takes a row on two of the three links for 0.04 ms, and not 0.82: `ring/link_meter.py` took their first large batches for a longer route, and so learned that those are free. |
| 9016 and 9070: answers of 16 and 8 tokens among dear prompts | 0.946, 0.945 | From 9 to 37 drafts in all change which tokens wait behind a prompt. One such wait is up to a tenth of an answer. |
| Eight tokens that are never guessed, on `saturated` | 0.93 | Not traced. With 16 tokens it is 0.955. |
| The 360M at 32 streams, on a machine 1.4 times as slow | 0.950 to 0.962 | It keeps the floor in virtual time, with no slack. |

## Tried

| change | 9016 | 9042 | 9070 | 9136 | 9192 |
|---|---|---|---|---|---|
| A row's delay on an idle ring is shared over the latest trip's steps, if that trip was shorter than the mean | 0.957 | 0.941 | 0.961 | 0.934 | 0.937 |
| It is shared over no more steps than there are streams | 0.946 | 0.941 | 0.944 | 0.925 | 0.936 |
| With an unproven drafter, a stream that has used up its slack catches up only while its drafts are right | 0.950 | 0.944 | 0.949 | 0.931 | 0.935 |
| The floor counts the drafts' own time on each link | 0.946 | 0.944 | 0.945 | 0.925 | 0.932 |
| The last three together | 0.950 | 0.942 | 0.948 | 0.937 | 0.932 |
| With an unproven drafter, no stream is spared a charge of one or more | 0.950 | | | 0.941 | 0.935 |
| A batch over twice as large as any before is never taken for a longer route | | 0.949 | | 0.935 | 0.935 |
| That, and a link's fit has no prior | | 0.939 | | 0.938 | **0.964** |
| Those three, and the floor counts the drafts' time on each link | | 0.941 | | 0.949 | **0.996** |

Each 0.950 is just under the floor. None of these was kept. The last is the best lead, but the prior is what keeps jitter from being taken for a thin link,
and neither `steady` nor the other tests were run with it.

## Test

`tests/known_issues/test_speculation.py` has the misses, which are expected to fail. The sibling is in `tests/simulator/test_sibling_under_load.py`.
