# Structured output in a pipelined ring

For JSON and tool calls, [the recognizer](recognizer.md) and [trials](trials.md) have overtaken this.

**The problem.** Structured output (a JSON schema, a regex or a tool call) masks each token's logits according to the
tokens before it. In this ring, the tokens before it are a tree of unverified drafts, and the sampler is three cities
away from the drafter. A caller also chooses the grammar, and so chooses how much work each mask takes.

**The choice.** The last stage applies the grammar, with llguidance, and so alone decides the output. The first stage
follows the same grammar only to draft better: it drops drafts that are not allowed, and sends forced tokens at once.
Both keep an immutable parser state for each row, and both charge slow work to its tenant. On JSON schemas, SmolLM2 then
runs 2.6 times as fast as without speculation, and about 3 times with a trained drafter.

## Why it stays exact

A mask is a function of the output so far, as a repetition penalty is. So it uses the mechanism that penalties already
had, in which the last stage is sent the committed text whenever it takes on a sequence. Failover, preemption and
`resume` need nothing new. Forced tokens are not skipped, as they could be on one machine. They travel as drafts with a
chance of one, and are sampled like any other.

llguidance offers both `rollback` and `deep_copy`. We copy: a tree has many leaves, and a state that never changes
cannot be rolled back wrongly. A copy takes about 10 µs, and 65 on average over a 5,000-token output. A mask of an
ordinary schema takes 10 to 50 µs on average, at vocabularies from 4,096 to 128,256 (a busy machine).

llguidance is given our own table of each token's bytes, and not `tokenizer.json`, so that the grammar judges exactly
the bytes that a client gets, and so that `<tool_call>` is plain text to it.

## Results

Real processes on a quiet machine, at commit bf3da73, each cluster on 16 of its 32 cores. Three runs of each; every
output was the unsplit model's. The figures are the median stream's tokens a second.

SmolLM2 over [`harbourline`](README.md#the-setup-behind-the-figures)'s delays with no modelled cost, 32 schemas, 8 at a
time. The schemas forced **47.8%** of the tokens. Each request ends where its JSON does, since the end-of-text tokens
that would follow are trivial to draft.

    relay bench --workload schemas --model $MODEL --streams 32 --concurrency 8 --profile harbourline,layer_step_ms=0,layer_row_us=0

| | runs | over off |
|---|---|---|
| Speculation off | 5.19, 5.50, 5.48 | |
| Drafts from the grammar and from n-grams | 13.4, 14.3, 14.9 | **2.6, 2.6, 2.7** |
| With a drafter from nine minutes of `relay distill` | 15.3, 17.8, 18.1 | **2.9**, 3.2, 3.3 |

So the target of three times needs a drafter, and one run missed it even then. Forced tokens alone cannot pass
`1 / (1 - 0.478)`, or 1.9 times: each free token that no draft foresaw still costs a trip.

Do grammars slow other streams? This is the toy, with a tenth of `steady`'s 300 streams under a schema
(`experiments/beside_schemas.py` has the commands):

| | runs |
|---|---|
| The other 270, in plain `steady` | 10.57, 12.16, 12.60 |
| The same, beside the schemas | 9.70, 11.50, 11.75 |
| Their loss | **8.3%, 5.4%, 6.8%** |
| Streams under a schema | 42, 58, 56 |

**That misses our target of a loss under 5%.** The cause is not the rows that those streams take: in virtual time, where
Python is free, the others get 15.1 alone and 15.3 beside them. So it is processor time. In a profile of 12 such streams in the simulator,
following the grammar was three fifths of the time that the first stage spent deciding and running steps. It follows about four drafts for each
token, and the cost is spread evenly over copying the parser, the mask, the forced tokens and the Python around them. The price charges
those drafts as ordinary rows. Charging them their real cost is the likely cure, and is not built. On 16 cores real time already bounds this ring, at about
12 against that 15, so each added microsecond shows. We had no quiet run with 32 cores to a cluster.

## What each part of drafting is worth

`python -m experiments.grammar_drafts`: the toy in virtual time, 64 schemas, 8 streams, `harbourline`. The schemas force
57% of the tokens. Median tokens a second:

| drafting | median | drafts sent |
|---|---|---|
| Speculation off | 5.5 | |
| Drafts that know nothing of the grammar | 13.0 | 164,543 drafts, of which 2,267 were right |
| Candidates filtered by it, and forced runs sent at once | 35.6 | 36,520, of which 3,023 were right |
| The same, with the later and cheaper drafter | 35.2 | |
| With that drafter's logits masked too | **47.8** | |

The last step was larger than we expected. Filtering keeps only those of the drafter's four choices that happen to be
allowed. Under the shared noise, the best *allowed* token is usually the model's, and is often not among the four.

The tree is grown by compiled code, which cannot call llguidance. Tool calls that edit files are mostly long runs of
copied text, which the n-gram index drafts many at a time. Making each level of the tree wait for Python would have
slowed those to one token a step. So the tree grows without looking at the grammar, and Python then cuts the step's new
drafts off at the first that is not allowed, before any leaves the stage.

## A grammar that is cheap to compile and expensive to follow

Our first plan was to refuse costly grammars at the gateway and trust llguidance's limits for the rest. A measurement
ended it:

| grammar | to compile | a mask, on average | the slowest |
|---|---|---|---|
| A record of two fields | 1 ms | 0.04 ms | 0.13 ms |
| `(.*a.{200}\|.*e.{199})z` | 1 ms | 2.8 ms | 6 ms |
| `a: a a \| /[a-z ]/` | 1 ms | 27 ms | 61 ms |

That is SmolLM2's vocabulary; with Llama 3's the last one reached 179 ms. Lower limits might fail honest grammars, and
5 ms for each of a hundred rows is still a stall. A thread for masks would make the simulator's runs unrepeatable, and
cost every honest mask a hand-over. So slow work is charged to its tenant, and the rows of a tenant that has used up its
share of time are simply not sampled. The first stage already treats a missing answer as lost, and sends the row again.

One trap: such a row must still be *run*. The verifier skips rows that are known to be wrong, and a row that merely
waits may be true. Skipping it would leave a hole in a page of KV cache that later enters the prefix cache.

## Drafts from a tenant's earlier requests

Each new request's n-gram index starts with the last 4,096 tokens that its tenant's requests wrote on that ring. It is
worth little on our workloads, whose requests have little to do with each other: 35.6 against 34.7 on the schemas, and
25.8 against 25.6 on `steady` at 8 streams. A request that repeats an earlier one has over 50 of its 60 tokens drafted,
and under another tenant gains nothing. A conversation's last turn is in its next prompt anyway, so the gain should come
across conversations. We have no recorded agent traffic to measure that on. The history is lost when a stage is
replaced.
