# What we took from published work

**The problem.** Several systems already speculate across slow links, and their authors have written down what went
wrong. We did not want to repeat their mistakes.

**The choice.** We read them before designing anything, and took the ideas below. Their figures are their own. In this
table a *window* is one sequence's run of draft tokens in flight.

| from | what it showed | what we did |
|---|---|---|
| Mesh-LLM, pull requests 1023 and 787 | A reject cost three serial trips: verify, restore and repair. Replying straight to stage 0 saved two hops. | The last stage answers the first directly, and [the next window carries the rollback](window-protocol.md). |
| Mesh-LLM 1409 | With many windows in flight, running the stale ones was most of the cost of a reject. It added a message to discard them. | No such message. A rollback cancels the stale windows that are queued ahead of it, and the last stage skips every row below a wrong draft. |
| Mesh-LLM 1017 | A circular buffer of eight checkpoints silently corrupted state at a depth of nine. | No checkpoints. A rollback is a length, and a list of KV cache slots to move. |
| Mesh-LLM 1025 | A fixed draft depth gained 27% for one session, and 0.2% for eight. | [One draft budget](draft-budget.md) for all requests, which shrinks as the load grows. |
| leyten/shard | Filling the pipeline with drafts that ignored those already in flight halved its speed. Its tests fill rolled-back KV cache with NaN. | Every draft continues a row that is in flight. Our tests use NaN in the same way. |
| PipeInfer | Small speculative runs can flow continuously beside real tokens. Its authors found wide trees always slower. | Windows flow continuously. We expected trees to lose too, [and were wrong](draft-trees.md). |
| vLLM's adaptive verification | Rank all requests' drafts by their chance of being accepted, and admit them under a budget profiled at start-up. It excludes pipeline parallelism. | The same ranking. Our budget is measured while serving, because the slowest part may be a link. |
| EAGLE, Medusa | A drafter that is fed the model's final hidden state is right far more often. A tree is verified under a mask, and then compacted. | The last stage [sends final states back](residual-correction.md) to the drafter. Compaction is part of the rollback. |
| Daliri et al. | If sampling is Gumbel-max with noise drawn from the seed, the seed alone fixes the output, and the drafter can use the same noise. | Exactly that. Rejection sampling would keep the distribution, but not the tokens. |
| Sarathi-Serve | Chunked prefill, inside steps of bounded size. | The same, with the bound measured in time. |
| Petals | Keep each stage's inputs, and replay them to its replacement. | Each stage keeps its outputs in its KV pages: see [recovery](kv-recovery.md). |
| Dynamo | The front end keeps the tokens and resubmits a failed request. It had bugs in token limits, and in text held back for stop strings. | [The gateway keeps the tokens](committed-prefix.md), and we test for both bugs. |

**What we left.** Relaxed acceptance (DSD, Medusa) changes the output. Overlapping replicas of the verifier (DSI) need
hardware that we would rather give to more rings. Streaming KV caches across the WAN (DéjàVu) takes more bandwidth than
the activations do, so a stage is mirrored only within its own city.

**A caution about figures.** This project began from a report that a fixed window with repair trips made decoding "40%
slower". That report's own figures are 15 against 17 tokens a second, which is 12%. We trusted neither, and [rebuilt
that design](three-failures.md) to measure it.
