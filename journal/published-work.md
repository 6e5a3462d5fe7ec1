# What we took from published work

**The problem.** Several systems already speculate across slow links, and their authors have written down
what went wrong. We read them first, so as to make new mistakes. Their figures are their own.

| from | what it showed | what we did |
|---|---|---|
| Mesh-LLM, pull requests 1023 and 787 | A reject cost three serial trips (verify, restore, repair); replying straight to stage 0 saved two hops. | The tail answers the head directly, and the next window is the rollback. |
| Mesh-LLM 1409 | With deep run-ahead, running stale windows was most of the cost of a reject. It added a discard message. | No message: a rollback raises the fence as it arrives, and the tail skips every row past a mismatch. |
| Mesh-LLM 1017 | A ring of eight checkpoints silently corrupted state at depth nine. | No checkpoints. A rollback is a length, plus the cells to move. |
| Mesh-LLM 1025 | Fixed depth gained 27% alone and 0.2% with eight sessions. | One budget for all requests, against a measured price. |
| leyten/shard | Filling the pipe with guesses that ignored those in flight halved its speed. Its tests poison rolled-back cache with NaN. | Every guess hangs from a row in flight. We poison too. |
| PipeInfer | Small speculative runs flow continuously beside real tokens; its authors found wide trees always slower. | Continuous windows. We expected trees to lose as well; see [branching](draft-trees.md). |
| vLLM's adaptive verification | Rank every request's draft slots by survival, and admit them under a budget profiled at start-up. It excludes pipeline parallelism. | The ranking. The budget is measured while serving, because our slowest part may be a link. |
| EAGLE, Medusa | A head fed the model's final state guesses far better; a tree is verified with a mask, then compacted. | Feedback from the tail, and compaction as part of the rollback. |
| Daliri et al. | With shared Gumbel noise, the seed alone fixes the output, and the drafter can use the noise. | Exactly that. Rejection sampling would keep the distribution but not the tokens. |
| Sarathi-Serve | Prompts in chunks, inside bounded steps. | The same, with the bound measured in time. |
| Petals | Keep each stage's inputs, and replay them to its replacement. | Stages keep their outputs in their pages; see [failover](kv-recovery.md). |
| Dynamo | The front end keeps the tokens and resubmits. Its bugs: token limits, and held-back stop text. | The gateway's record; tests for both bugs. |

**What we left.** Relaxed acceptance (DSD, Medusa) changes the output. Overlapping verifier replicas (DSI)
need hardware that we would rather give to more rings. Streaming caches across the WAN (DéjàVu) costs more
bandwidth than the activations do, so a standby sits in its stage's own city.

**A caution.** The incident that this project's brief recalls, "40% slower", lists 15 against 17 tokens a
second in its own report, which is 12%. We rebuilt that design as a benchmark arm rather than trust either figure.
