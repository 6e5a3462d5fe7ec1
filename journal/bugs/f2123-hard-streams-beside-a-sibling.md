# F2123: Beside a sibling, a short hard answer misses the floor

State: open, and in part [mended](../lending-by-outlook.md). All of this is in virtual time, after [F2121](f2121-a-loan-that-never-ended.md).

| case | as it showed | now | bound |
|---|---|---|---|
| An answer that gets no drafts, beside 15 easy ones, over its first 20 tokens | 0.85. It was 0.88 before the loans. | **0.91** | 0.95 |
| Over its first 60 | 0.93 | 0.96 | 0.95 |
| 64 chats with AVX2, of which a quarter hit 0.2: the slowest 1% of clients, in five seeds | 0.939 to 0.964 | 0.955 to 0.979 | 0.95 |
| 64 recorded chats with AVX2: the first token's p99, of a few dozen | up to 1.42 | up to **1.33** in ten seeds, and 0.96 over all ten | 1.25 |

## Cause

The loan ignored how sure the drafter was of a stream, and the cost of the drafter's split was not counted. Both are mended.

A stream may still at once lose 1.5% of the time of a *usual* answer, since nobody knows that it will end early. [Without that, ordinary traffic falls under the floor](../lending-by-outlook.md#what-is-inherent).
No guard watches first tokens. They come about 15% later, and the slowest of a few dozen moves by a third with no drafts at all. For 32 agents it was 1.5 times off's, in one seed.

## Test

`tests/known_issues/test_speculation.py` has the first case, and is expected to fail. `tests/simulator/test_sibling_under_load.py` has the second and the third.
