# A step in three parts, with one draft tree

**The problem.** The first stage decided a step, ran it and recorded it in one tangle. Rows were pushed into sequences as a side effect,
a dictionary of drafts sat beside the compiled trees and had to agree with them, and every stage worked out its own modelled cost.
Grammars, preemption and a second kind of drafter were all about to be added to it.

**The choice.**

    plan = scheduler.schedule(now_s)         # a value: the windows, and the rows to ask the drafter about
    result = runner.execute(plan)            # the layers; the batch may leave now
    scheduler.update(plan, runner.draft(plan, result))

- **One tree.** The compiled tree (`speculation/tree/nodes.py`) is now the only record of what is in flight, and a verdict walks it. A whole
  message of verdicts is one call, because each call gives up the interpreter's lock and must win it back. A `Sequence` keeps only its text and how
  its slots are numbered. `fixed:N` is another way to grow the same tree, and speculation off is the same scheduler with no trees.
- **The drafter's work is a follow-up.** With a real model the batch leaves before the drafter runs; before, it waited. With a modelled
  cost the drafter's real work hides in the layers' modelled time, and is charged after it.
- **A stage reports only counts of rows.** `testbed/modelled_cost.py` alone turns them into time.
- **Rows are no longer taken back** after the drafter has doubted them. That needed windows that could shrink, and on `thin`, the one profile
  where it acted, the median went from 10.2 tokens a second to 10.1 without it.

The rewrite was checked against the old code in virtual time, on the same traces: 2.79 times off on `steady` before and after, at 3.3 rows a token.

**Not built: deciding the next step while this one runs.** The next step's drafts come from this step's output, so only the verdicts can be handled
in the meantime, and they are. Deciding costs 1.6 ms of a 15 ms step (under the profiler), all of it inside the modelled time.

## Long contexts and short requests

A row at position 30,000 of an 8B costs several times one at position 300, and the budget counted both as one.

- Each stage now also learns a cost for each slot of context beyond the first 2,048 (`ContextMeter`), and the budget counts rows by their
  *weight*. So a long prompt's chunks shrink as it goes, and a draft in a long context must gain more. We considered one fit over rows and
  slots together. But the two rise together in ordinary traffic, so noise would have moved cost between them. With the threshold, such traffic is
  scheduled exactly as before. This is tested with made-up timings, and has not been measured on a real 32,000-token prompt.
- A short request passed its tenant's long prompt only if it came within 0.1 ms for each of that prompt's rows. That suited the toy, and on an 8B it left a
  four-token request waiting for two minutes. Now every other turn of a tenant is open to a prompt eight times shorter than its oldest, which needs no clock.
  Our first try let *any* shorter prompt pass. On an overloaded ring (`steady` on `thin`, off) that took the first token's p99 from 8.7 to 11.1 s; with the factor of eight it is 8.4.
- A stream that needs at most 128 rows to resume goes before all prompts, in up to three quarters of their room.

## One tenant's easy streams

Sixty-four perfectly predictable streams drove the price to one, and another tenant's stream fell to the speed of off. The price counted tokens, whoever
got them. A token is now worth more to a stream in proportion as it is slower than the mean, by up to eight times (it was two, and nothing was drafted
at a price of one). This relieves only the part of the price that is due to load; waiting prompts hold back everyone alike.

| `repetitive`, virtual time, over off | median | slowest 1% | total |
|---|---|---|---|
| up to two times | 32.0 | 6.7 | 4.8 |
| **up to eight** | 30.8 | 7.9 | 5.1 |
| that, and fast streams count for as little as half | 23.7 | 7.7 | 5.1 |

`steady` moved by less than 1% in all three.
