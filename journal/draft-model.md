# A small sibling model as the drafter

*A sibling now shares [the heads' path](heads.md). It reads only the end of a prompt, and keeps no prefix cache.*

**The problem.** A user with an 8B and its 1B sibling wants speculative decoding today, without training anything. The
sibling needs a KV cache of its own, and that cache has to follow draft trees, rollbacks, preemption, the prefix cache
and failover. It may also cost half a stage, so it must be possible to leave it out of any step.

**The choice.** The draft model is told about none of those events. When the scheduler asks what follows a row, it
passes the row's whole *path*: the tokens from the start of the prompt to that row. The draft model runs whatever part
of the path it has not cached (`speculation/drafters/path_cache.py`). So its state for a path depends on the path alone,
which one property test checks against a plain run.

## Where its KV cache lives

These were weighed on paper, and only the last was built.

| option | why not, or why |
|---|---|
| Inside the first stage's pages, as the distilled drafter's is | Sharing, rollback and mirroring come free. But every row must then be run through it, prompts included, or its attention has holes for good. On a full ring that would make speculation slower than none, and it delays the first token. |
| A second stage on the same machine, fed the same rows | The same flaw, and a page found in the served model's prefix cache may be missing from this one. |
| **A cache of paths, filled on demand** | Costs nothing while drafting does not pay, and catches up 256 rows a step when it does again. It shares the served model's page keys, so a conversation's next turn is not read twice. The price: it is not mirrored, so after a failover it reads each stream again. |

## How much to trust the n-gram hint

A small model copies poorly. So we look up the longest earlier match of the path in the request's own text, and boost
the logit of the token that followed it, the *hint*, by some amount for each doubling of the match's length. We guessed
that one constant would do. It does not: the best boost for the toy's small sibling takes 0.10 off the hit rate of a
model that copies well. Below is the share of first choices that are right, on 4,800 fresh tokens at a temperature of
0.9 to 1 (`python -m experiments.draft_model`; n-grams alone get 0.40):

| boost | the toy's sibling | the toy, drafting for itself |
|---|---|---|
| none | 0.447 | **0.977** |
| 0.8 | 0.528 | 0.916 |
| 1.6 | **0.565** | 0.875 |
| learned, so that the hint's stated chance is true | 0.558 | 0.936 |
| **learned, from the hints that were misjudged** | 0.550 | 0.966 |

The toy falls short of 1.0 against itself because it is still reading the prompts during the first tokens. Our first
rule for learning kept a boost of 0.5 even for that perfect drafter, whose softmax is less sure than it has reason to
be. The second raises the boost when a hint that was passed over comes true, and lowers it when a drafted one fails.

A draft's stated chance is a softmax of the logits plus the request's sampling noise. We tried scaling them by 0.7, 1
and 1.5, and plain 1 gave the best calibrated chances on fresh text. It is [now 1.43](one-readout.md) for every drafter,
since the ring corrects the bias.

## What it is worth

The sibling is right 0.55 of the time, and the toy's distilled drafter over 0.75, for less work. A distilled drafter
reads the first stage's output, which has already done part of the job. So `--draft-model` is the quick start, and
`relay distill` the better end. No real pair of models was at hand, so nothing here says what a 1B gains an 8B.
