# The journal

There is one entry for each design decision. It states the problem and the choice, and then gives every option that was
tried, with its numbers and our wrong guesses. An entry tells of the code as it was when it was written, and says at the
top if a later one has overtaken it. Current results are in [the benchmarks](../docs/performance.md), and [the
architecture](../docs/architecture.md) is the best introduction.

[The bugs](bugs/README.md) have an index of their own, and [some limits](limits.md) have no fix. [The audit of `86e8e0c4`](audits/86e8e0c4.md) checks the promises from outside.
These parts of 0.7 were tried by someone who did not write them: [the manual](audits/newcomer-0.7.md); [the new accounts](audits/usage-0.7.md); [the upgrade to 0.7](audits/upgrade-0.7.md); [the accept queue and lost holders](audits/ports-and-holders-0.7.md); [workers with no lease](audits/control-plane-0.7.md); [shedding, rate limiters and the accounts process](audits/fronts-and-accounts-0.7.md); [rings that shrink and grow](audits/fitting-rings-0.7.md); [the 8-bit types and the drafters](audits/int8-and-drafts-0.7.md); [small steps, biased keys, loans and unequal twins](audits/small-steps-and-loans-0.7.md); [forwarding, NAT and thin links](audits/paths-0.7.md); [the new models and `relay plan`](audits/models-0.7.md); [the gateways' short ways](audits/short-ways-0.7.md); [fetching through a peer, pauses and thin cities](audits/no-spares-0.7.md).
[A stall in an earlier audit's `trials`](audits/stall-in-trials.md) was traced to etcd's syncs. The audit's newer scenarios [show known bugs at `df50ad1e`](audits/df50ad1e.md), and [changed tests have had a second reader](audits/changed-tests.md).
[Three independent tests](audits/testers-0.8.md) began 0.8, and [its changed tests had a second reader](audits/changed-tests-0.8.md).
Earlier ones were [at `1b823a32`](audits/1b823a32.md), [at `721317df`](audits/721317df.md), [at `b7716885`](audits/b7716885.md), [at `4da9a81c`](audits/4da9a81c.md), [at `9ab60eb1`](audits/9ab60eb1.md), [at `8fe7f30`](audits/8fe7f30.md), [at `7c672c5`](audits/7c672c5.md), [at `9e3fc46`](audits/9e3fc46.md), [at `c3ef762`](audits/c3ef762.md), and [at `e9e6d20` and `df8540b`](audits/df8540b.md).

## Read these five first

1. [The window protocol](window-protocol.md): how drafts stay in flight across four cities, and how a reject rolls back
   four KV caches with no extra trip.
2. [One draft budget](draft-budget.md): how the ring decides how much to speculate, with no depth to tune.
3. [Exact arithmetic](exact-arithmetic.md): why the tokens are the same whatever the batch, split or processor. All
   recovery rests on this.
4. [A lost packet costs no round trip](lossy-links.md): why we left TCP, and what QUIC and SRT did instead.
5. [Twin rings](twins.md): failover by hedging a stalled stream on a second ring, with no need to find out what broke.

## The setup behind the figures

A *ring* is one copy of the model, split by layers into *stages*. A *trip* is once round it. A *row* is one token's
position passing through the layers, whether it is prompt, output or draft. A drafter's *hit rate* is how often its
first choice is the model's token. Unless an entry says otherwise, its figures use these:

| | |
|---|---|
| the toy | The 8-layer, 2.1M-weight code model that ships with Relay, at two layers a stage. Each step is padded to a *modelled cost* of 5 ms plus 40 µs a row, about that of a quarter of a 70B model on an accelerator. |
| `harbourline` | The default network: Sydney, Melbourne, Perth and Brisbane, with hops of 20, 50, 60 and 30 ms at 1 Gbit/s. A trip takes about 200 ms, so plain decoding makes about 5 tokens a second. |
| `lan`, `near`, `far`, `thin`, `busy`, `saturated` | Variations: hops of 1, 20 or 60 ms; links of 32 Mbit/s; and rows that cost three or ten times as much. [Measuring](../experiments/README.md#profiles) has the details. |
| `steady` | The headline workload: 300 requests that arrive over 20 s, each for about 500 tokens of fresh code at a temperature of 0.9 to 1. |
| `repetitive`, `storm`, `starve` | Text that loops; tables of digits whose n-gram matches soon fail; and easy requests mixed with hard ones. |
| "2.7 times off" | The median request's tokens a second, divided by that of the same cluster with speculation off. |
| virtual time | The production scheduler and protocol on a simulated clock and network. Runs are deterministic, and Python's own time is left out, so real processes are a few percent slower. |
| a load of 30 | The machine's load average, on 32 cores. Figures from a busy machine are marked, and show only large effects. |

`python -m experiments.journal_plots` draws the plots in [`plots/`](plots) from the tables beside them.

## The protocol

- [The window protocol](window-protocol.md). Rows are numbered in the order sent and name their parents. The corrected
  token carries the rollback, so a reject costs no repair trip.
- [Who owns the committed tokens](committed-prefix.md). The gateway does, and behind it the client. Nothing on a token's
  path is replicated.
- [Live settings and upgrades](settings-and-upgrades.md). Four limits change in place, and the rest by a new pool. Each edition of the tokens has its own rings.
- [One release at a time](one-release-at-a-time.md). Machines of an earlier release are refused, and its state is converted in one package.
- [Fronts and cores](fronts.md). The process that holds a client's socket holds its tokens too, and carries on through any
  gateway's core.
- [Several models at one front, and cells](cells.md). A conversation hashes to a cell, and only streams with little to lose give way to load.
- [Flags and commands](flags-and-commands.md). A flag holds only if the cluster first saw its value after the last command that set it.
- [Pools](pools.md). A change of model is a new pool, whose phase only rises, so any gateway can take the next step.
- [A prefix cache spread over four machines](prefix-cache.md). The first stage assumes that the others hold what it
  holds, and a miss is handled as a lost message is.
- [Sharing the KV cache between tenants](preemption.md). The first stage grants pages as sequences grow, and preempts
  the tenant that holds the most.
- [Long prompts go in turn](long-prompts.md). Their chunks clock themselves, and tokens overtake them between layers.
- [What we took from published work](published-work.md). Twelve lessons from other systems, and three ideas that we
  left.

## Speculative decoding

- [A ledger for speculation](ledger.md). What it has saved and cost is counted by outcome, and it stops when it does not pay.
- [Guards that stop only what loses](mending-the-guards.md). A sibling's start is paid for, and one account for both guards lost.
- [The price of a row](price-of-a-row.md). A step reads a cache once, so chains pay at long contexts; and the floor on a full ring.
- [The final figures of 0.7](final-figures-0.7.md). Every run against 0.6, and of speculation on against off, in turn on one machine.
- [Guards that lend](guards-that-lend.md). Why speculation kept stopping itself on a busy ring, and what bounds it once it does not.
- [Lending by a stream's own outlook](lending-by-outlook.md). Hard streams keep the floor beside a sibling, but for short answers, and why those cannot.
- [What bounds speculation on a trained model](what-bounds-speculation.md). The roofline, and each aim with what was reached and what holds it there.
- [Speculation on eight machines](eight-machines.md). At 300 chats it gains about 1.05 on eight and 1.33 on sixteen. Also: which shape of ring, and a stage killed.
- [What a sibling costs the first stage](sibling-drafter.md). No passes ahead, a fifth machine, and the roofline.
- [Taking the drafter off the critical path](off-the-critical-path.md). Each way's ceiling, and the trained model's table on two processors.
- [One `Speculator`](speculator.md). The scheduler knows speculation by its calls alone, and the status says what limits drafts.
- [One draft budget, and its price](draft-budget.md). A draft is sent if its expected gain exceeds the delay that it
  causes other streams: 2.69 times off, against 1.50 for a fixed depth.
- [Draft a tree, not a chain](draft-trees.md). Up to four choices after each row gain 6 to 8% on a full ring, and 36%
  with 30 streams.
- [Should a middle stage correct drafts early?](early-correction.md) No. It gains 2% at best, because the first stage's
  second choice mends as many misses.
- [The first stage ran out of CPU time](first-stage-cpu.md). Draft trees and the drafter moved into compiled code, which
  brought real processes within 5% of virtual time.
- [A step in three parts](one-step.md). A step is decided, run and recorded separately, with one record of the drafts in
  flight.
- [Where the last tenth could come from](step-timing.md). Five scheduling ideas gained at most 3% each. The ring is
  bound by compute and by the drafter's hit rate.
- [Where the time goes](where-the-time-goes.md). At 300 streams of a trained model, stages spend 84% of their time on
  products, and take 2.5 times the hardware's limit.
- [Where the real milliseconds went](real-time.md). On a slower processor the first stage was bound by its own work,
  and not by the modelled cost. Page faults, late wake-ups and idle threads were the causes.
- [Why first tokens waited](saturated-stage.md). On a real model a slow later stage was fed in slivers. Drafts had
  nothing to do with it.
- [How the speed-up grew](speed-history.md). Each version's benchmarks, and the 42 cases in which speculation was never
  slower than off.
- [What the fixes cost](cost-of-mending.md). Every run of 0.3.0 and of the mended version, in turn on one machine.
- [What 0.5 cost `steady`](cost-of-0.5.md). Every run of it and of 0.4, in turn on one machine.
- [Sharing the interpreter](sharing-the-interpreter.md). The sockets now work while the layers run, which won that back. Drafts under a schema hardly gained.

## Drafters

- [The first drafters](first-drafters.md). A small attention network on the first stage's output, sharing the sampling
  noise, is right 0.79 of the time. Since replaced.
- [Residual correction](residual-correction.md). The drafter adds the errors that it made at similar places earlier in
  the request, for 0.017 more hits.
- [A cheaper drafter](cheaper-drafter.md). One drafter at half the cost, right a little less often. The trade is nearly
  flat.
- [A deep drafter, pruned](sparse-drafter.md). Three times the network, cut back to the same cost, is right 0.764 of the time
  and not 0.741. More evidence gave nothing.
- [Distilling a model that needs splitting](distilling.md). Distil through the split model, on one machine or as a
  client of a running cluster.
- [A drafter learns from the model's chats with itself](self-chat.md). Python's library taught it little about chat.
- [Splitting layers by what the ends really cost](split-by-costs.md). The output matrix was counted at a third of its time. Also: a named
  draft model's memory, and spares that could be twins.
- [One readout and one calibration](one-readout.md). The distilled drafter's calibration network gained nothing over a
  softmax that the ring corrects, so it is read out as a head is.
- [Drafting with the heads that models ship with](heads.md). MTP, EAGLE-3 and siblings run on the ordinary layers, and
  only accepted rows' states come back to them.
- [Measuring the heads](planted-grid.md). Three drafters at four hit rates, each against the off of the same ring and minute,
  since a ring of its own drifted by 10%.
- [A small sibling model as the drafter](draft-model.md). Its KV cache is filled on demand, so it costs nothing while
  drafting does not pay.
- [A drafter with no flag](default-drafter.md). A relative is found by its name, checked by its tokens, and never costs context.
- [Rows that look alike vote](retrieval.md). With no training, the signs of the first stage's states find what comes next:
  2 to 4 times off on real models.
- [Drafts from n-grams alone](followers.md). Rank every token that has followed this one earlier in the text, and send the
  best four.

## Arithmetic and models

- [Exact arithmetic](exact-arithmetic.md). Our own kernels are batch-invariant: each output is one fixed sequence of
  operations.
- [Quantized kernels that give the same bits everywhere](quantized-kernels.md). Weights stay as stored and inputs are
  rounded to int8, so dot products are exact on every processor.
- [Attention over 32,000 tokens](long-attention.md). The context is cut at fixed positions, so that threads can share
  one stream without changing its bits.
- [Attention in 16-bit integers](integer-attention.md). Twice as fast and still exact, with scales that rule out overflow.
- [A shared prefix is read once a step](shared-prefixes.md). Streams with the same pages put their queries through the same tiles, and no bit changes.
- [A KV cache of 8 bits](int8-kv-cache.md). Rotated queries, keys and values, and weights in blocks, so that both products run on bytes.
- [Kernels near the limit of their arithmetic](kernels-at-the-limit.md). A tenth more from products and half more from long attention, with the same bits. 73% of the int8 peak is the most that they allow.
- [Small steps wait for memory, and large ones for loads](small-steps.md). Four pages in turn and two panels at once gain a fifth, and the comparison with llama.cpp and OpenVINO.
- [A type that lets the integer units run](int8.md). `--quantize int8` rotates 256 inputs onto one scale, with bounds that let AVX2 add in 16 bits.
- [Rough products for drafters](rough-products.md). With AVX2, sums of 16 bits make a sibling's rows much cheaper. Weights of four bits lost too many hits.
- [Idle threads sleep, each on its own core, and never yield](shared-cores.md). Beside a busy loop on every core, a stage keeps over 0.4 of its speed and not a sixth.
- [Recurrent layers under a draft tree](recurrent-states.md). The plain recurrence, with drafts replayed from a log, so
  that every state is only a cache.
- [Refusing a model that is already stored](stored-refusals.md). A note in the roster takes its names, and the other models are served.
- [Features that were left out of 0.8](unreleased-features.md). `relay plan`, Gemma 4, Mistral 3 and sparse attention are kept as a patch.
- [`relay plan`](relay-plan.md). The planner's own arithmetic for memory, and a few timed layers for speed. On four machines with `--poll`, memory was within 6% and speed within 32%. Without it, speed was up to 53% off, and on one shared host 116%.
- [The large open models](large-open-models.md). Five families as options of one layer, latent attention on the ordinary kernel, and
  twelve formats of tool calls as one table.
- [Gemma 4 and Mistral 3](gemma-4-and-mistral-3.md). Windowed layers with heads of their own, queries that grow, and a notation for calls
- [Wording a tool's result](wording-a-result.md). SmolLM3 answers if its past call follows an empty thought
  that one small machine turns into JSON for both the parser and the grammar.
- [Sparse attention](sparse-attention.md). A row's chosen slots are gathered into a short sequence for the ordinary kernel, and layers that share a choice stay in one stage.
- [Which layers each stage takes](splitting.md). One search over all splits counts every stage's memory and work, and
  says by how much a model does not fit. Machines are rated, not timed.

## The network

- [A link sends what its path can carry](thin-links.md). A thin path gets a window of what it delivers, no parity, and no stale backlog.
- [A lost packet costs no round trip](lossy-links.md). UDP with Reed-Solomon parity keeps full speed at 1% loss, where
  TCP kept a quarter.
- [Two nodes talk if any path joins them](other-paths.md). A link keeps its keys and its blocks, and moves to a third node
  in 0.6 s. No library fitted, and NAT is not punched.
- [The link emulator](link-emulator.md). A proxy of our own emulates the cities without root, and real packets check it.

## Failures

- [Rebuilding the KV cache after a stage is lost](kv-recovery.md). Saved outputs spare the other stages' work but no
  time. Mirrored pages cut the stall from 12 s to under 2.
- [Noticing that a stage is gone](failure-detection.md). Heartbeats along the ring find a dead stage in 0.8 s, and
  etcd's leases are only the backstop.
- [Opening links before a failover needs them](warm-links.md). TCP's slow start was a third of a failover, so stages
  keep warm links to spares.
- [A ring fits the machines that there are](fitting-rings.md). With no spare it shrinks, and grows back by a planned move. Another order of cities seldom beats forwarding.
- [Twin rings](twins.md). The standby machines form a second ring that also serves, and a stalled stream is hedged on both.
- [Unequal twins, and seven machines](unequal-twins.md). Twins share streams by speed, gather their slow machines in one ring, and serve as four and three when one is lost.
- [A virtual core that halts loses its place](stolen-time.md). Stolen time came from waking, and `--poll` ends most of it.
- [Every stage has a partner](partners.md), which always has its pages and says so. A planned move fills its successor first.
- [One store of pages](page-store.md). Pages go to the stage's disk and to the machine that would replace it, when that is
  cheaper than computing them again.
- [A busy ring is not a broken one](busy-ring.md). Requests wait at the gateway until a ring can serve them well, and every
  remedy comes out of spare capacity.
- [One fair queue, and no forecast](fair-queue.md). A request has its 200 when a ring says that it has begun, a tenant is refused only for its
  own delay, and nothing is kept free for a recovery.
- [Overload on real machines](overload-on-machines.md). A fitted cost fed on itself, the first stage had too many layers, and
  mirroring flooded a ring that had just recovered.
- [Limping](limping.md). A slow stage's streams move to its twin on mere suspicion, and it is replaced only if it stays slow without them.
- [Whom to blame, and when](blame.md). The planner checks suspicions against what its own gateway hears, and blames
  nobody until an outage has settled.
- [Lost streams wait at the gateway](pacing-recovery.md). Among many rings, each is given streams to recompute only as
  fast as it gets through them.
- [Wrong tokens and endless stalls that two audits missed](safety.md). Each class of fault now has one guard, at a point
  that all of its kind must pass.

## The cluster

- [Why etcd](why-etcd.md). etcd holds membership and plans, off the token's path, and every call goes to three of its
  members at once.
- [Embedding etcd](embedded-etcd.md). A member throws its disk away at every start if the others can do without it, so
  an old disk cannot vote.
- [Workers do not talk to etcd](guarding-etcd.md). etcd's own roles could not confine a worker, so a proxy checks each
  call.
- [An accept queue serves the living](accept-queue.md). A port empties the kernel's queue, and serves the newest first.
- [What has been sent](what-has-been-sent.md). A reply has left once the kernel has it; bills, timers, closing and an exit all go by that one count.
- [What a gateway pays, and when it says no](front-costs.md). Bare text has a template, open streams share one row of usage, and a late front admits requests only as others end.
- [One command a machine](joining.md). A machine joins with a signed token, and fetches only its own layers.
- [Users' files, and the Hub](users-files.md). A model's files are read as `transformers` reads them, and the Hub is asked
  first, for only the files that will be read.
- [API keys change only by command](api-keys.md). No file can lose or revive one, and a change costs one shard of 256.
- [Weights and limits](tenants.md). A weight of 4 buys four times the share of a full ring, but only 1.3 times the speed. One gateway judges each tenant's limits.
- [A request starts only if its starting cost fits](starting-cost.md). So a limit holds for large prompts too, and a resume waits but is never too large.
- [Bills that are only added up](bills.md). Each request is billed by itself, and no day is closed. Old accounts keep their lines, since no conversion could be exact.
- [Usage that is counted once](usage.md). Each core's life has its own book, and a request joins its sums only if no other can know of it.
- [The link is the lease](link-is-the-lease.md). Workers register with their cell's coordinators, so no gateway works for another cell's workers.
- [Forming fed its own overload](forming-under-load.md). Changes that can wait do, a busy link is seldom probed, and 168 rings form in about a minute.
- [50,000 streams on 28 gateways](fifty-thousand-streams.md). A coordinator takes a few starts in each pass, so that lateness does not spread. The gateways are full at 46,000.
- [Moving streams between coordinators](moving-streams.md). They move as fast as they are taken, and running ones go before every new request.
- [Accounts have a process of their own](accounts-process.md). The agent passes pages and totals on as bytes. Also: why leases lapsed in `churn`, and why agents grew.
- [Usage on three gateways](usage-on-three-gateways.md). A book's holders follow from its name and the roster.
- [Statements of usage](usage-statements.md). Only a machine's own word accounts for it, and all else is a named gap.
- [An operator's machines and habits](operators.md). Parity needs no library, ARM gets the same bits, and a lone machine
  opens no port.
- [The planner](planning.md). It is a function of what it has observed, so any gateway can take over. One neighbour's
  suspicion replaces a stage.
- [Short rings](short-rings.md). Without `--sites`, rings are formed by their trips, and move when a shorter one is possible.
- [Routing](routing.md). Price the prefill against the wait, and ask only the rings that a conversation hashes to.
- [The cost of a turn](cost-of-a-turn.md). Cut a prompt where its tokenizer must, and cache the pieces.
- [156 machines, before a single request](many-machines.md). An idle mesh of datagram links took a gateway's whole core.
  Large clusters use TCP for those, and each node talks to three members of etcd.
- [Hollow workers](hollow-workers.md). Real agents and workers around no model showed that calls to etcd must grow with the gateways, and not with the machines.
- [Ten thousand streams](ten-thousand-streams.md). 34 real rings on 156 machines ran at 0.97 of one ring's speed.
- [Eight rings on 44 machines](eight-rings.md). 2,400 streams ran at 0.99 of one ring's speed, and survived the loss of
  a city.

## The API

- [A resume by tokens alone guesses nothing](resume-by-tokens-alone.md). Where its tokens do not say how its answer began, it gets an error.
- [Five dialects, one request path](one-request-path.md). The Responses and Messages APIs are rewritten as chats, and
  one incremental parser reads tool calls.
- [One table of fields](fields-and-histories.md). A request's settings are strict, and nothing in its history is refused.
- [A conversation's wording is learned from its template](rewording-by-template.md), so a new message never rewords the earlier ones.
- [Structured output in a pipelined ring](grammars.md). The last stage applies the grammar. The first follows it only to
  draft better.
- [A recognizer of JSON, in place of masks](recognizer.md). The model's own draw stands while its text can still become valid, so a
  schema never turns a valid answer into another.
- [Marks are tokens](marks-are-tokens.md). A tag that ordinary tokens spell is text, if the model has a token for it.
- [Guided JSON decides by position](guided-by-position.md). A call, and a string or number that has begun, is the model's own or the request fails.
- [What deciding by position costs](guided-rates.md). SmolLM2-360M succeeds about 0.95 as often under `parse`, and 0.3 as often in forced calls.
- [Tokens on trial in the ring](trials.md). The first stage holds them back, and a dropped trial starts the sequence again. Drafts lose
  their certainty, and some speed.
- [Tool calls](tool-calls.md). A grammar watches a call and never drives its name, and the parser takes what can be read in only
  one way.
- [What this journal admitted, tried](admitted-trials.md). Each admitted hole and hang, and what the real programs did.
- [One caller must not stop the others](hostile-callers.md). Helper processes parse every request, and every byte that
  the gateway holds is counted to a tenant.
- [One guard for each class of fault](one-guard-a-class.md). Why two audits missed fifteen faults, and the check that each
  of their relatives must now pass.
- [Text from tokens](text-from-tokens.md). Text is a function of the tokens, however they were grouped, so any gateway
  can resume a stream.

## Testing

- [The seeded simulator](seeded-simulator.md). The production state machines run on a fake clock and network. It found a
  wrong token in one seed of 5,000.
- [Simulating the real nodes](simulating-real-nodes.md). The real workers and gateways run on an event loop in virtual
  time, in place of copies. Making a seed cheaper failed: it has no hot spot.
- [Checking real processes from outside](checking-from-outside.md). Benchmarks and fault runs judge only what a client
  sees, with the same checks.
- [`relay up` runs the real agents](up-runs-the-agents.md). Tests and benchmarks now pass through the registrar and the
  guard, as users do.
- [Quick CI](quick-ci.md). The simulator's tests run on every core at the lowest priority, in the time that real clusters leave.
- [A sound commit must pass CI](steady-ci.md). Real clusters run before the simulator, and a failed run ends with their logs.
- [Why a stage grows after its cache is full](stage-memory-drift.md). Two indexes are still growing, and both stop. We found no leak.

## Behind the manual

- [The runs behind the figures for speculation](benchmark-runs.md), [for models](model-runs.md) and [for scale](scale-runs.md). Every run, with its method and commands.
- [Three known failures of speculation](three-failures.md). Reject storms, batch starvation and stale windows, before and after.
- [Corner cases](corner-cases.md). The finer points of the API, keys, usage and drafters.

## The code

- [Folders by job, and plain words](layout-and-words.md). Where things moved, and what the words of earlier entries are called now.
- [The code in the field's words](the-fields-words.md). Private words gave way to vLLM's and EAGLE's, with no change in
  any simulated history. A newcomer's trial then found three bugs.
- [The size of the source](size-of-the-source.md). It was not to grow, and ended 1,960 lines over. Almost none of it is dead or
  repeated, so only giving up a feature would reach the number.
