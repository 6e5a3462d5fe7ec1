# Wrong tokens and endless stalls that two audits missed

**The problem.** Two audits had checked millions of tokens under crashes, pauses and cuts, and found none wrong. A
review from outside then got wrong tokens in four ways, and a stream that never ended.

**The choice.** Each class of fault now has one guard, placed where all of its kind must pass, and the remedy is nearly
always to run the work again. [The last section](#the-rules-in-07) says what is built, and the others why. The same
review led to [preemption](preemption.md).

## How they got past

Both audits drew their faults from the promises, and the promises speak of nodes that *stop*. Every fault here is
something that *carries on*: a tenant who chooses a name, a node that sends what it should not, arithmetic that gives a
NaN, a computing thread that hangs while heartbeats go on. The tests that came closest each asked a weaker question.

| the test that existed | what it could not see | what guards the class now |
|---|---|---|
| Two tenants share no prefix | Its tenants were `a` and `b`. A name could be the very bytes that hash to another's page. | Each kind of key has its own hash function. |
| Forged messages from a peer crash no worker | It never looked at the tokens afterwards. | Each message has one rightful sender, known by its certificate. The new tests compare tokens. |
| Broken logits still give a token | That *was* the fault: the test required the sampler to hide a NaN. | No NaN or infinity passes a stage's layers or the sampler. |
| Other weights are refused | Weights were the only thing that it varied. | A fingerprint of named parts. The simulator brings in mismatched workers. |
| A stage that sends heartbeats but no rows is replaced | It stalled the *link*, and so that link's heartbeats too. | A watchdog on the computing thread. The simulator hangs it. |
| A stream with no ring ends with its prefix | The deadline was reset whenever the ring reported itself healthy. | Only the request's own token resets its deadline. |
| Everything ran on the toy | 2,048 of its rows are 1 MiB. A 70B model's are 32 MiB. | Steps are bounded in bytes, and simulated links refuse what real ones would. |

To see that the new tests can fail, we took out each guard in turn, 13 in all, and ran its test. **Two tests still
passed.** In one, a forged page of KV cache was ignored anyway, since that ring had no twin to take pages from. In the
other, a flood of grammars was thinned by another limit, since its prompts had one token. Both were mended, and fail
now.

## A NaN: whose fault is it?

The first design counted NaNs, and replaced a worker at the third. But a model can overflow on some input, the same on
every machine. One tenant with such a prompt could then have had every worker replaced in turn. Counting only distinct
requests fails too, as the tenant can vary the prompt.

What separates the cases is that a step can be run twice. If the NaN is gone, the machine glitched, and nothing else
need be redone. If it stays, a fixed test input is run: if that fails too, the machine is broken. Only what is left is
put down to the request, or to a cached page under it, and no worker is replaced for it.

Such a sequence's rows are *sent on*, as NaN, rather than dropped with a notice. A notice can be lost with its batch,
and later stages would then go on from rows that no longer exist. The NaN itself is repeated in all of the sequence's
later rows, so it cannot be lost.

## An unfit worker exits

It could instead have told the planner. But a hung thread cannot be recovered within its process, and a worker with
corrupted weights needs to read them again. Exiting does both, and reuses the best-tested path that we have: a dead
stage. The cost is that a ring with no spare is down until the worker has restarted.

The watchdog's first rule allowed ten times the longest step ever seen. Seed 161 of the simulator hung a worker for
9.5 s and then for good, so the watchdog waited 95 s. It is now three times.

## Plans from peers

A *plan* says which worker runs which stage, and the highest version wins. Nodes pass plans along, because a stage may
hear from its neighbour before it hears from etcd. So one forged version number used to outrank every true plan for
ever. We weighed three cures.

- *Sign plans.* The cleanest, but it only moves the trust to gateways, which can give wrong tokens anyway.
- *Let etcd overrule a peer.* Unsafe: etcd is often just late. The first stage would go back to an older plan, and then
  enter the newer one a second time, reusing sequence numbers that other stages still hold.
- *Outbid the forged version.* We chose this. A worker that holds a version which etcd has not confirmed within a second
  reports it, and the planner numbers its next plan higher. A version that leaps ahead by more than 10,000 is not
  believed until etcd has it.

## A deadline that knows a queue from a stall

A request that has had no token for too long should fail, unless it is only waiting its turn. A gateway cannot tell the
two apart, so the first stage tells it which requests are queued. That *stops* the request's clock, and does not reset
it; otherwise a request that loops between the queue and a lost message would never end. And the first stage may say so
only if it has sent rows since it last did, so a queue that is stuck excuses nobody.

## Bounding a step in bytes

A step is bounded by the bytes of its rows, *and* of what travels with a new sequence, such as its grammar: 300
two-token prompts, each with a long grammar, make a 38 MB message even on a tiny model. To try real widths, we ran real
processes once (two stages, with twins) on a model of two thin layers whose hidden states and KV cache are as wide as a
70B's. A prompt of 4,000 tokens was exact, with no batch lost and no link dropped.

## The rules in 0.7

[The manual](../docs/guarantees.md#bad-hardware-and-hostile-callers) has what a user needs. These are the finer points.

### Nodes that differ

Each node has a *fingerprint* of named parts (`control/fingerprint.py`).

| part | covers | held by |
|---|---|---|
| `weights` | The tensors, and the model's shape | all |
| `arithmetic` | The bits that this machine's kernels and sampler give on a fixed input, with bias, penalties and masks | all |
| `tokenizer`, `llguidance` | What text a token stands for, and what a grammar allows | all |
| `template`, `sampling`, `context`, `edition` | How a request becomes a job | gateways |

A node that differs cannot join or open a link, and is told which parts differ. To change one,
[replace the model](../docs/operate.md#changing-models) or [upgrade](../docs/operate.md#upgrading). Drafters are in no part. They
decide no token, so nodes with different ones serve together, at some cost in speed.

A pool's fingerprint is that of most of its gateways, whichever started first. A gateway that is outvoted neither plans
nor serves for that pool, and its 503 says what differs. In a tie, the side that has a ring serves.

Replies and errors carry a digest of every part as `system_fingerprint`. Send it back as
`resume.system_fingerprint`, and a gateway that would write other tokens answers 400 instead.

### Bounds on peers

A link is tied to the name and role in its certificate. A worker takes each kind of message from only one kind of sender
(`worker/dispatcher.py`):

| message | only from |
|---|---|
| Batches of rows, and the verifier's answers | The stage before it |
| Pages of KV cache | Its twin. A spare or successor takes them from the stages that it covers. |
| Requests | A gateway |
| Plans, which say who runs which stage | A gateway, or a stage of that ring |

Every plan is checked wherever it came from (`control/plan_checks.py`), and the planner overwrites a flawed one. Versions
follow only what gateways and a plan's own stages have seen. So a spare can change nothing. **An assigned stage, and a gateway, are trusted:** either can give wrong tokens.

What anyone else can make a node hold, and the time that they can take from it, are bounded from the first byte:

| who | bound |
|---|---|
| A stranger, with no certificate | All strangers share 256 connections at a port, or a fifth of the descriptors, and the oldest from the busiest address goes first (`transport/door.py`). A handshake may take 12 KB. Addresses take turns, each with its newest caller first, and one that has hung up or is late is dropped. Together they get a fifth of a worker's time, or two fifths of an agent's (`transport/strangers.py`). At the HTTPS API, 2,048 handshakes share half of it, for up to 60 s each. |
| A client with no valid key | A front keeps 2,048 idle connections, and closes the oldest. Requests whose keys have not lately worked take turns by address, and others pass them. An address with 4,096 waiting gets a 429 (`front/http/unproven.py`). New connections all wait in the kernel's one queue, so limit their rate in a firewall or a proxy. |
| A removed machine | Its connection ends with the handshake. |
| Any other worker | 8 links to a node, each with 2 MB of unfinished frames. A frame of a kind that it may not send is never decoded. Its frames and datagrams get a tenth of the node's time, and then wait or are dropped (`transport/connection.py`). That holds for a stage's own spare too. The holder of a join token can take more under several names: revoke it. |
| A node that forwards, or is forwarded for | Only workers and gateways do, and a node dials no address but those that a worker gives as its own. A forwarder holds 12 MiB for one receiver and about 64 MiB in all, and drops the rest. Stages and gateways are forwarded for at full speed, and any other worker within its tenth. A forwarder sees who sends how much to whom, and can delay, drop or end what it carries. All the calls that open links through it share one allowance. While it carries a stage's link, it is not held to its tenth at that link's ends (`transport/paths/trunks.py`). |
| A front | 8 links to a coordinator, and frames of 32 MiB and 32,768 messages. A coordinator holds 128 MiB of unread replies for all fronts together, and then drops the link with the most (`gateway/channel.py`). Its time is not shared out: a front can keep a coordinator busy. |
| A worker, in etcd | It cannot call etcd. Coordinators copy one record there for it, of bounded types and 16 KB at most, with the site that is in its name, five times a second at most (`coordinator/workers.py`). |

Only gateways have a say in the cluster's fingerprint. A worker that differs, and joins while no gateway is
registered, is never given a stage.

### Hardware that fails

Every stage checks that its inputs and outputs are finite, and the last one its logits (`backend/nan_guard.py`).

| what is found | what happens |
|---|---|
| A NaN or an infinity that is gone when the step is run again | It is logged, and counted in `relay:stage_non_finite_steps`. At the third in ten minutes the worker exits, and is replaced. |
| One that a fixed input brings too | The worker exits at once. |
| One that stays with a single request | Its pages leave the prefix cache, and it is run again from its committed tokens (`relay:spoiled_sequences`). After four reruns without a token it ends with the error `non_finite`. No worker is blamed. |
| A step that has taken 10 s, ten times what it should, and three times the longest so far | The worker exits (`worker/watchdog.py`), though its heartbeats were going on. Loading may take 30 minutes, but after one, a spare that has loaded those layers takes the stage. |
| A worker whose event loop has not run for 10 s, as when a library holds the interpreter's lock | Its agent kills it, and starts it again (`agent/host/child.py`). A long step is not silence, and loading may take 30 minutes. A process that somebody has stopped is left alone. |

**Faults that leave a finite number are not detected.** A flipped bit in a row, a weight or a cached page, or a
processor that multiplies wrongly only now and then, can change tokens, and a page that was computed from it stays in
the prefix cache, on the disk, and on the twin or spare. A page that decays in memory is checked only when it is
next used, so it may be copied meanwhile. Links and stored pages are covered by their encryption, and weights by checksums when they
are first read. Use memory with error correction.

### Requests that stall

A request ends with the error `stalled`, and its committed prefix, after `--stall-s` without a token of its own, however
healthy its ring says it is (`placement/deadlines.py`). Time in the first stage's queue is not counted while others are
being served. A ring with steps of many seconds gets three of its slowest trips instead, up to ten times as long. Nor is time counted
in which a replacement is loading its layers, or a ring is recomputing the streams that it lost.

A request that is still behind others after `--max-queue-s` [ends with `full`](../docs/api.md#waiting). Beyond that, every wait has a deadline that only a token puts off, whatever the wait is for. It is twice the sum of `--max-queue-s` and `--stall-s`:
12 minutes by default, and at least 34 s for a first token and 5 minutes for a later one. Five times what the text then open would take to read is
added, once, since long prompts can take longer than that. The request then ends with `stalled`, or with `full` if it had not begun.

### Requests that kill a stage

If a bug lets a request crash or hang a stage, recovery would take it to each replacement in turn. So each gateway looks for it (`placement/isolation.py`).

| | when | what happens |
|---|---|---|
| A suspect | It was on a ring for two failures, with under eight tokens between; or for one, if its tenant has lately had a harmful job | Suspects go back in smaller and smaller groups. Eight tokens clear one. All are cleared if the ring pauses for over a second with no request on it. |
| A harmful job | It was the only suspect, the ring worked without it, and failed soon after it was back | It ends with `harmful`. The same job is refused for 20 s, and ten times longer each time. |
| A barred tenant | It has had two harmful jobs in ten minutes | Its new requests get a 429 for ten minutes. `RelayTenantBarred` fires, and the log names it: revoke its key. |

Finding a job takes four failures or a few more, each of which pauses the ring's other streams. Cancelling it and sending it again within ten minutes does not clear it:
it is a suspect again within eight tokens of where it last failed. A failure anywhere else starts the count afresh.
Once a tenant has hung up at one failure, a request that it abandons at another runs up to 32 tokens further, for no reader. If that is harmful, both count.

A harmful sender kills 6 to 14 stages before it is barred. Callers with no key and no `user` are never barred, and without keys `user` can be forged: use keys. A request that gains eight tokens between the failures that it causes is not found.

A job that a first stage finds out of range gets a 400 of its own, `invalid_job`. No link is dropped for it.

### Limits on bytes

| | at most | beyond that |
|---|---|---|
| A step's committed rows, with the page keys, text and grammars that go with them | 8 MiB | The rest waits for the next step. |
| Messages waiting for a worker's computing thread | 256 MiB | A request gets `full`; a batch is dropped, and sent again. |
| Batches waiting at a later stage | 256 MiB | Likewise. |

### Bounds on grammars

A gateway compiles each grammar first, and refuses one that is invalid, over 128 KiB, or takes more than 0.25 s. A
grammar can still be cheap to compile and expensive to follow. So on a stage the work is charged to its tenant, whose
streams wait when its share is spent: half of the stage's time, or a fifth for work that takes over 0.3 ms a token. Slow
work also fills memory, so a tenant's streams keep the results of 1.5 s of it, and rebuild the rest when they need it
(`grammar/constraint.py`). Tenants that are waiting share half of the stage's time between them, and after 2 s of
grammars a step goes on without the rest, however many tenants there are.
A short grammar can force gigabytes of text. So the text that it forces is measured before each mask, a
byte at a time, up to 8 KiB or 0.1 s (`grammar/lark/parser.py`).

JSON and tool calls are followed in the stage's own process, which counts that work: about 0.2 s for a token at most, and twice that for a refusal (`grammar/work.py`).
If the count underrates some work, the stream ends with `grammar_too_costly` once a token has taken 2 s of processor time.
What it unfolds of all schemas together takes about 60 MB. A schema itself takes up to 30 times its size, within what its tenant may keep.

Regexes, choices, Lark and GBNF go to llguidance. Its own limits do not bound it, so it never runs in a node's process. A gateway uses the helpers that prepare its
requests. The first and last stages each have up to four of their own (`grammar/lark/pool.py`):

| what | limit | on reaching it |
|---|---|---|
| A stage's wait for one answer | 0.2 s | The step goes on. That tenant's grammars wait, and other tenants' move to another helper. |
| A helper's processor time for one answer | 1 s | The kernel ends it. |
| A helper's memory, and its stack | Its share of the worker's memory, from 64 to 512 MiB; 8 MiB | Likewise. If the machine runs out of memory, Linux ends helpers first. |
| A helper's silence | 10 s, or 60 s as it starts | It is replaced. |

These processes count within the worker's `--memory-gb`, or its container's limit (`grammar/lark/memory.py`). They need 30 MB, 1.9 kB for each
token of the vocabulary, and 64 MiB for one helper. The planner keeps that much from the KV cache of a ring's ends, or an eighth of what their weights leave
if that is more, and helpers also get whatever the cache does not use. There is one for each 128 MiB. Only a machine that could not otherwise hold its layers
does without: it logs so, and its ring ends requests that need llguidance with `grammar_too_costly`.
If one spare has the larger KV cache and another the memory for grammars, a ring's end goes to the second, and long streams may end with `cache_too_small`.

A grammar of a record with five fields takes about 0.6 MB of a helper, and each stream and draft 0.1 MB or more. While every helper is over 60% full, streams with a grammar get no drafts, and
new ones wait for a turn, for 8 s or more, unless their tenant holds under half as many as another. A helper over 75% forgets the oldest stream of the tenant that has most, which then waits likewise (`grammar/lark/turns.py`). The worker
logs that, and each helper's death. A helper that is still full when half of its streams have left is replaced, since a grammar's memory is freed only with its last stream. Only glibc tells how full a helper is: with another C library there are no turns.

A helper is only a cache: a mask is a function of the grammar and that stream's tokens, and what is lost is rebuilt. A
grammar that ends a helper twice at the same place (three times, if it was catching up: [a known issue](../docs/known-issues.md)), or passes any other of these limits midway, ends its own stream with
`grammar_too_costly`.

A tenant is an API key's owner. Without keys it is whatever `user` says, so shares protect nobody from a caller who
lies.
