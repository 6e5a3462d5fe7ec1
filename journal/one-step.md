# A step in three parts, with one draft tree

**The problem.** The first stage decided a step, ran it and recorded it all in one tangle of code. Scheduling a row
changed its sequence as a side effect. A Python dictionary of drafts sat beside [the compiled draft
trees](first-stage-cpu.md), and the two had to agree. And every stage worked out its own [modelled
cost](README.md#the-setup-behind-the-figures), which belongs to benchmarks. Grammars, preemption and a second kind of
drafter were all about to be added to this.

**The choice.** Split a step as vLLM does. The scheduler's decision is a plain value, the model runner executes it, and
the scheduler then records the result. Speed did not change: in virtual time, on the same recorded traces, `steady` ran
at 2.79 times speculation off before and after, at 3.3 rows a token.

    plan = scheduler.schedule(now_s)         # a value: the rows to run, and those to ask the drafter about
    result = runner.execute(plan)            # the layers; the batch may leave now
    scheduler.update(plan, runner.draft(plan, result))

- **One tree.** The compiled tree (`speculation/tree/nodes.py`) is now the only record of the drafts in flight, and the
  verifier's answers walk down it. A whole message of answers takes one call, because each compiled call gives up the
  GIL and must win it back. A `Sequence` keeps only its text, and how its KV cache slots are numbered.
  `--speculation fixed:N` is another way to grow the same tree, and speculation off is the same scheduler with no trees.
- **The drafter runs after the batch has left.** Before, the batch waited for it. Under a modelled cost, the drafter's
  real work is done during the layers' modelled time, and its own modelled time is charged afterwards.
- **A stage reports only how many rows it ran.** `worker/modelled_cost.py` alone turns those into time.
- **Rows are no longer taken back** from a batch when the drafter doubts them. That needed batches that could shrink. It
  acted only on 32 Mbit/s links (`thin`), where removing it took the median from 10.2 tokens a second to 10.1.

**Not built: deciding the next step while this one runs.** The next step's drafts come from this step's output, so only
the verifier's answers can be handled in the meantime, and they are. Deciding costs 1.6 ms of a 15 ms step (under the
profiler), all of it inside the modelled time. On a slower processor that was not enough, and
[the rest of the worker's work now overlaps the step too](real-time.md).

## Long contexts and short requests

A row at position 30,000 of an 8B costs several times one at position 300, and the token budget counted both as one row.

- Each stage now also learns a cost for each token of context beyond the first 2,048 (`ContextMeter`), and the budget
  counts rows by their *weight*. So a long prompt's chunks shrink as it goes, and a draft in a long context must gain
  more. We considered one fit over rows and context together. But the two rise together in ordinary traffic, so noise
  would have moved cost between them. With the threshold, such traffic is scheduled exactly as before. This is tested
  with made-up timings, and has not been measured on a real 32,000-token prompt.
- A short request could overtake its own tenant's long prompt only if it arrived soon after it: within 0.1 ms for each
  of that prompt's tokens. That suited the toy, and on an 8B it left a four-token request waiting for two minutes.
  Tenants take turns at prefill, and now every second turn of a tenant may go to a prompt eight times shorter than its
  oldest. That rule needs no clock. Our first try let *any* shorter prompt pass. On an overloaded ring (`steady` on
  `thin`, off) that took the first token's p99 from 8.7 to 11.1 s; with the factor of eight it is 8.4.
- A stream that needs at most 128 rows to resume goes before all prompts, and such streams may take up to three quarters
  of the room for prefill.

## One tenant's easy streams

[The draft budget](draft-budget.md) sends a draft if its expected gain in tokens reaches a *price*, which rises with the
load. Sixty-four perfectly predictable streams drove that price to one, which no uncertain draft can reach, and so
another tenant's stream fell to the speed of speculation off. The budget maximised tokens, whoever got them.

Now a token counts for more in proportion as its stream is slower than the mean, by up to eight times. The limit had
been two, and nothing at all was drafted at a price of one. This favour offsets only the part of the price that comes
from load; when prompts are waiting, everyone's drafts give way alike.

| favour for slow streams (`repetitive`, in virtual time, over speculation off) | median | slowest 1% | total |
|---|---|---|---|
| up to two times | 32.0 | 6.7 | 4.8 |
| **up to eight** | 30.8 | 7.9 | 5.1 |
| that, and fast streams count for as little as half | 23.7 | 7.7 | 5.1 |

Eight times trades 4% of the median for 18% on the slowest streams. Also penalising the fast streams gained nothing
more. `steady` moved by less than 1% in all three.
