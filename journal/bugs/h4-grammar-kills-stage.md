# H4: one request with a 6 KB grammar killed a stage again and again

State: mended. No grammar can hang or crash a stage, and a sender who varies a harmful request is barred, even with harmless
ones in between. The helpers' memory
counts within `--memory-gb`, and a gateway's helpers have a deadline. [One rule for tenants](../fair-queue.md#harmful-tenants) has since replaced the retrials and passed-on cases below.

## How it showed

A grammar with 640 ways to read a dash hung a stage until its watchdog ended it, and then each replacement. A chain of 1,500 rules
overflowed a stage's stack under `ulimit -s unlimited`. With a planted bug, 30 requests that differed by a token killed 30 workers.

## Cause

llguidance ran on the stage's own thread. Its limits count items, while its time is cubic in them, and it compiles by recursion.
Filters on grammars had failed twice. Isolation kept each case by a hash of the whole job.

## Fix

A stage asks helper processes (`backend/grammar_pool.py`, `grammar_helper.py`), under the kernel's limits on time, memory and stack.
[Safety](../safety.md#bounds-on-grammars) has the table. A stage waits 0.2 s at most, and a lost state is rebuilt from the stream's
text, so a helper's fate changes no token. One death may be another's doing, so only a second at the same place ends a stream. A
death at a draft only stops that stream's drafts. A gateway already compiled grammars in processes of this kind. The simulator runs
the same `Constraint` without a pool, and stays deterministic.

A harmless request in between cleared the sender, who then looked just like a client that gives up at every failure. No count of failures can
tell the two apart, but the request can. So once a tenant has left cases open at two failures within an hour, the gateway runs what it next abandons
32 tokens further, and judges that like any request (`placement/retrials.py`). A verdict on such a retrial, or on a second request, bars the tenant for 600 s.
Bad luck brings no verdict. On the way we found that a twin which stayed down counted as a new failure at every heartbeat, and cleared the accused for ever.

A case that is left undecided or guilty passes to its tenant's next request (`placement/isolation.py`). That request's progress clears
it. Keeping a case through harmless requests was considered and rejected: a client that hangs up at each of several unrelated
failures would be found guilty.

## Test

`tests/ring/test_grammar_pool.py` kills, pauses and overloads helpers, and holds every other stream's masks to those of one process.
`tests/simulator/test_harmful_requests.py` has the varied requests, the mixed ones, a sender who hides among decoys, and a tenant that is only unlucky.

## Cost

Each token or draft under a grammar costs a round trip to a helper, on the first stage and on the last. These are medians over 40
schemas, on a machine with more than twice as many runnable threads as cores, where waking a process is slow:

| vocabulary | a token, before | now | the five processes' memory | their start |
|---|---|---|---|---|
| the toy's | 0.09 ms | 0.55 ms | 63 MiB | 0.4 s |
| SmolLM2's | 0.09 ms | 0.53 ms | 121 MiB | 1.2 s |
| Gemma 3's | 0.18 ms | 0.68 ms | 519 MiB | 10 s |

End to end, on 32 cores, three runs of `c3ef762` alternated with three of `bdec4ca`. These are the median request's tokens a second on `harbourline`,
and every output was exact. Speculation keeps its floor, at 3.6 times off, but a schema's streams are half as fast as they were.

| `relay bench --workload` | `bdec4ca` | `c3ef762` |
|---|---|---|
| `schemas`, speculation on | 35.50, 34.65, 29.84 | 17.48, 16.78, 16.08 |
| `schemas`, off | 4.80, 4.76, 4.65 | 4.60, 4.55, 4.52 |
| `steady`, on, which has no grammar | 13.53, 13.55, 12.64 | 13.69, 13.59, 12.89 |

With the helper on the stage's own core, the round trip added 0.05 ms. Streams without a grammar make none. The helpers' parent starts
beside the loading of layers, and helpers only when a grammar comes. Hostile grammars can grow each of four by up to 512 MiB.

When a tenant's question is late or fatal, other tenants' states in that helper are rebuilt once. The ambiguous grammar now ends
with `grammar_too_costly` after 20 s, while another tenant's slowest four-token request takes 0.3 s.

A barred tenant's innocent requests are refused too, for 20 s to 600 s. A retrial costs a prompt and 32 tokens that nobody reads, and if it is harmful, three more stages.

## The helpers' memory, and a gateway's deadline

Four helpers of 512 MiB and their parent were counted nowhere. Setting all of that aside would have barred every machine under 3 GB, so it goes
the other way round: the planner keeps some memory from the KV cache, and a worker divides among its helpers whatever its layers and cache leave
(`backend/grammar_memory.py`). The kernel holds each to its part. A machine that could hold its layers still can, since the least cache comes first.
If that leaves too little for the vocabulary's index, it refuses grammars. The toy's fits in the 400 MB that every process is given, of which a worker uses 190.

The kernel limits addresses, and with Gemma 3's vocabulary the parent's heap had 190 MiB of free ones, which each helper could fill unnoticed. The parent now
takes them before it forks. Its own size is an estimate from its peak, which was 27, 75 and 504 MB with the three vocabularies above, for which 38, 123 and 528 are counted.

A gateway's helpers were limited only in processor time, which one that is stopped or starved never uses. Each now has five times as long by the clock. Then it
is killed, or its parent is if it was never forked, and a new one is asked. A second miss is a 503, as is a wait for a turn that takes a minute more.

`tests/ring/test_grammar_memory.py` and the last tests of `tests/gateway/test_abuse.py` show these. The cost is up to an eighth of the KV cache at a ring's ends, or on a
small machine 80 MB with SmolLM2's vocabulary and 490 with Gemma 3's. With under 256 MiB there is one helper, so a costly grammar delays other tenants' by its second.

## Attempts to break it

Four things broke, and were mended.

- **Ordinary faults barred everybody.** A client that gave up at each of four crashes got its tenant barred, and all callers without a
  name were one tenant. After a real verdict, the tenant's next request ended `harmful` at its first unlucky failure, however much later.
  Now a request is ended only for four failures of its own, nameless callers pass nothing on, and a case lapses in a minute. An heir's time
  to failure counts from its placement and not from its last token, so a ring that fails anyway does so while it is away, which clears it.
  A named tenant can still get a 429 if it hangs up at four failures in a row, each soon after its request began, with none between.
  That is just what a harmful sender looks like.
- **Many tenants could still hang a step.** Each had its own share, so 100 whose questions were just short of late made another's four tokens
  take 40 s, and 200 would make a step of 38 s. All tenants together now have a share too, and those in debt divide one.
- **Two unrelated deaths of a helper ended a stream,** if the second came while it was being rebuilt. Getting past a death now forgets it.
- **Memory.** The helpers' parent kept 160 MiB that it had freed, with Gemma 3's vocabulary. And a machine that ran out would have ended the
  stage, as its largest process. It now ends helpers first. A valid pattern with a length can fill a megabyte with each of Gemma's tokens,
  so [their memory is now counted](#the-helpers-memory-and-a-gateways-deadline).

These held. Large schemas, enums and patterns gave the same masks as before under Gemma 3's vocabulary. Under schemas, on two stages with no
delay, speculation ran at 2.9 times the speed of none for one stream and 1.16 for 32. The tests fail if the pool, or the rebuilding of
lost states, is taken out. `python -m tools attack ambiguous-grammar` now sends the original grammar.
