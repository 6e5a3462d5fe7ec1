# The journal

One entry for each design decision: the problem, the options with their numbers, and why one won. Entries keep their wrong guesses,
and tell of the code as it was. Older ones say *head* and *tail* for the first and last stage, *guess* for a draft token, *guess head* for a
drafter, *attempt* for a sequence and *cell* for a KV cache slot. Current results are in [the documents](../docs/benchmarks.md).

## The protocol

- [The window protocol](window-protocol.md). Rows are numbered in the order sent and name their parents; the next window is the rollback, so a reject costs no repair trip.
- [Who owns the committed prefix](committed-prefix.md). The gateway, and behind it the client, owns the committed tokens. Nothing on the token path is replicated.
- [The prefix cache](prefix-cache.md). The first stage assumes that the others hold what it holds. A miss is a gap like any other.
- [What we took from published work](published-work.md). What peers' failures taught us before we began.

## Speculative decoding

- [One budget, and its price](draft-budget.md). One budget for all requests: a draft is sent if its expected gain reaches a price set by the ring's load.
- [Branching on second choices](draft-trees.md). Draft a tree, not a chain. It was the largest single gain.
- [A step in three parts, with one draft tree](one-step.md). A step is decided, run and recorded apart, with one draft tree.
- [Where the last tenth could come from](step-timing.md). Scheduling has about 2% left to give. The ring is bound by rows and by the hit rate.
- [An early correction from a middle stage](early-correction.md). A middle stage that corrects the first one early gains at most 2%, so it is not in.
- [The head's own time](first-stage-cpu.md). Draft trees live in arrays, and compiled code works on them.

## Drafters

- [A cheaper drafter](cheaper-drafter.md). One drafter at half the cost, right a little less often. The trade is nearly flat.
- [Distilling a model that needs splitting](distilling.md). Distil through the split model, on one machine or as a client of a running cluster.
- [A draft model that keeps no step with the ring](draft-model.md). A small sibling drafts from a cache of paths that it fills on demand, so it costs nothing while it does not pay.
- [Drafts with no training: several followers, under the noise](followers.md). With no training, score every token that has followed this one, under the request's noise.
- [Hindsight](residual-correction.md). Correct each draft by the errors made in like places earlier in the request.
- [The guess heads](first-drafters.md). The first pair of drafters, since replaced: read the first stage's output, and share the sampling noise.
- [The early head's real time](first-stage-cpu.md). The first drafter's pass became a few compiled calls.

## Arithmetic and models

- [Exact arithmetic](exact-arithmetic.md). Our own kernels, in which each output is one fixed sequence of operations, whatever the batch.
- [Quantized kernels that give the same bits everywhere](quantized-kernels.md). Keep weights as stored, and round each 32 inputs to int8, so that every processor gives the same bits.
- [Attention over 32,000 tokens, on all threads, with the same bits](long-attention.md). Cut attention at fixed positions, so that threads share one stream without changing its bits.
- [Which layers each stage takes](splitting.md). One search over all splits counts every stage's memory and work, and says by how much a model does not fit.

## The network

- [A lost packet costs no round trip](lossy-links.md). Datagrams with parity that follows the loss, so that a lost packet costs no round trip.
- [The link emulator](link-emulator.md). A relay of our own emulates the cities without root, and real packets check it.

## Failures

- [Twin rings](twins.md). The second machines form a ring that also serves, and a stalled stream races on both.
- [Whom to blame, and when](blame.md). One rule for outages: the planner sees for itself, and blames nobody until the network has settled.
- [Wrong tokens and endless stalls that two audits missed](safety.md). Each class of wrong token or endless stall has one guard, where all of its kind must pass.
- [Getting streams back after a stage is lost](kv-recovery.md). Stages keep their rows' outputs, so that after a failover only the new stage recomputes.
- [Noticing that a stage is gone](failure-detection.md). Heartbeats on the ring find a dead stage; leases are only the backstop.
- [Where the first stream's three seconds go](warm-links.md). Open links before they are needed, since connecting took most of a failover's first seconds.

## The cluster

- [Why etcd, and why every call goes to all of its members](why-etcd.md). etcd holds membership and plans, off the token path, and every call goes to all of its members.
- [A member of etcd that never trusts its disk, unless it must](embedded-etcd.md). A member of etcd throws its disk away at every start, if the others can do without it.
- [Workers do not talk to etcd](guarding-etcd.md). No node's certificate opens etcd. A registrar checks each call.
- [One command a machine](joining.md). One command a machine, with a token that pins the cluster's authority.
- [Planning: whom to believe, and whom to seat](planning.md). The planner remembers only what it has seen, never what it decided.
- [Routing: load first, then prefix](routing.md). Route by load first, and then to where the prefix went before.

## The API

- [Five dialects, one request path](one-request-path.md). Chat is the one real path. The other dialects rewrite their bodies.
- [Structured output in a pipelined ring](grammars.md). The last stage applies the grammar. The first follows it only to draft better.
- [One caller must not stop the others](hostile-callers.md). The event loop never looks inside a body, and every byte held is counted to a tenant.
- [Text from tokens, so that any gateway can resume a stream](text-from-tokens.md). Text is a function of the tokens, however they were grouped, so any gateway can resume a stream.

## Testing

- [The seeded simulator, and what it found](seeded-simulator.md). Run the real state machines on a fake clock and network, from a seed.
- [Checking from outside](checking-from-outside.md). Judge real processes only by what a client sees, with one record for speed and for faults.
