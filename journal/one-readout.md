# One readout and one calibration for every learned drafter

**The distilled drafter is now read out as the heads are, and its calibration network is gone.** That deleted about 450
lines and cost nothing that we could measure. Its own network stays, because ordinary layers would lose about a fifth of the toy's
speed.

**The problem.** There were two ways from a predicted state to draft tokens. Heads used `backend/shortlist.py`, with a
softmax of the noisy logits as each token's probability. The distilled drafter had a readout of its own, with its own
approximation of `top_p`. That fed 27 signals to a small network, which a last phase of `relay distill` fitted. The ring then
corrected the probabilities of both, by depth and by request.

**The test.** We set the calibration network's weights to zero, which leaves a plain softmax, and ran the toy with its real
drafter in virtual time (`python -m experiments.drafters.on_a_ring`: 300 streams, one run each).

| probabilities from | median stream, tokens a second | all streams |
|---|---|---|
| the calibration network (commit 1455575) | 15.17 | 2,550 |
| a softmax of the noisy logits, times 1.5 | 15.25 | 2,567 |
| times 2.2 | 15.15 | 2,525 |
| **the heads' readout, times 1.43** | 15.09 | 2,515 |

We had expected to lose 2 to 3%. Under shared noise, the margin between the best two tokens already says most of what can
be known. What is left is a bias: the softmax claims 0.93 where greedy drafts are right 0.99 of the time, and 0.75 for 0.68
at a temperature of two. The ring's counts remove that within a few dozen tokens.

The shortlist took one idea from the readout that it replaced: it computes no noise for sixteen tokens that are all
hopeless. A hint outside the list used to have a spare column. It is now admitted to the list, as a head's is.

`relay distill` now measures its result with the kernels that serve, on the same draws as retrieval, in one function.

## Why the network is not a head

[The ablations](cheaper-drafter.md#what-was-tried) price what a head's shape would give up. We did not train one.

| a head would | agreement | at 2.6% of speed for each 0.01 |
|---|---|---|
| not see the first stage's output for the row that it drafts after | -0.032 | -8% |
| have no [residual correction](residual-correction.md) | -0.026 | -7% |
| run a whole layer, and not 0.46 of one | +0.015 | +4%, and -10% for its cost |

The heads' cache also keeps its tree in Python, which suits steps of 20 ms and not the toy's 130 rows in 12.
