# One `Speculator`, and one reason

**The scheduler and the first stage know speculation only by the calls of a `Speculator`, and speculation off is one that does nothing.** No behaviour changed.
`relay status` now names the one thing that limits each ring's drafts.

**The problem.** Three things hold speculation back: [the price](draft-budget.md), [the ledger](ledger.md) and [the floor](bugs/f4-hard-stream-pays.md). The scheduler
named them or the trees on some 50 lines, under conditions for off and for a ledger that sleeps, and the first stage reached through it to the ledger. And a user who saw no
speed-up could not tell which of the three was the cause. Deleting a guard was no way out: without the ledger 2 of 13 random rings fell to 0.67 and 0.90 of off, and without the floor 10
of the 12 tests of the slowest stream failed.

**The choice.** `ring/drafting/speculator.py` has the calls, and is also off. `ring/drafting/tree_speculator.py` has the trees, the policy and the three guards. The scheduler went from 594 lines to
436, but the two new files have more than it lost: the gain is in where things are, and not in size.

The aim was five calls: `open`, `close`, `plan`, `on_step` and `on_commit`. It came to 18. The guards measure the ring at particular moments, such as when the stage is free, when the drafter has run and when a batch
is back. Joining those calls would have moved the moments, and so changed what is measured.

**How we know that nothing changed.** Sixteen random runs, over all six kinds of layer and with the toy, give the same digest of every frame and its time. Two drawn cases of `tests.simulator.floor`,
with a head and with a sibling, give the same ratios to the last digit. The status's new field came afterwards, since it changes every digest.

Calls of Python functions in `ring/` and `speculation/`, for 60 tokens a stream of the toy in virtual time:

| | off, 1 stream | off, 32 | on, 1 | on, 32 |
|---|---|---|---|---|
| before | 99,188 | 1,504,651 | 131,864 | 1,113,684 |
| asking the forest whether it has a sequence | 94,341 | 1,443,853 | 131,632 | 1,119,415 |
| asking a view of its keys, as now | 94,341 | 1,443,853 | 131,482 | 1,113,452 |

**The reason** (`draft_limit`) is worked out as a status is made, from a few values that the latest step has kept. [The architecture](../docs/architecture.md#when-speculation-stops) has its order.

- A first version took the price apart at the status's own time. A takeover can be over in a tenth of a second, so a status showed a price of 1 and no reason. It now uses the time of that price.
- The first list had only the ledger's rest. But the ledger also rations drafts as its funds run low, whatever the price, and that would have shown as `none`. Hence `ledger_funds`.
- It is of one step, and is not smoothed. On a ring near a boundary it changes from one status to the next.
- It does not say that a drafter is poor, or has been set aside for n-grams. That is `none`, with few drafts accepted.
