# The window protocol

*The choice.* Rows are numbered in the order sent and name their parents; the next window is the rollback, so a reject costs no repair trip.

**The problem.** The head sends rows for about a trip before it hears whether they were right. Four caches
must follow it through every reject, with no trip spent on repair, and never give a wrong token when a
window is lost, late or repeated.

## What a window names

| option | verdict |
|---|---|
| Positions: a window is a run, and a rollback is a length. The starting design. | A second choice, or the head changing its mind, then needs a new epoch, which throws away the first choice. |
| The head assigns every stage's physical slots, as vLLM's scheduler does. | Least work for the stages, but they could neither fence nor evict on their own. Not built. |
| Rows with ids and parents, in a dictionary on each stage. | A repeat or a gap is then a set to compare, not a number. Not built. |
| **Cells: rows are numbered in the order sent, and each says how far back its parent is.** | Chosen. A chain is the case where every cell is its position. A gap is still `start != length`. |

The rollback is an epoch's first window. It says how many cells to keep, and which accepted cells to move
up into the last of them. We built this before we knew that [branching](draft-trees.md) would pay, because the
early head needed a way to overrule an n-gram without a new epoch. Branching then turned out to be the
largest single gain we have.

**The trap in it.** A cell number means something only within its epoch. A stage that missed an epoch would
move the wrong rows and carry on, with no error. So cells move only when the new epoch is the very next one;
otherwise the stage accepts only a cut to rows that it knows to be committed, and reports a gap. For the
same reason a step never merges a rollback with earlier rows of its attempt.

## Noticing a loss

A lost last window leaves no gap. The starting design waits for a verdict that is "long overdue", but no
timeout suits both `lan` and a saturated ring. Links keep order, so we use that instead: batches are numbered,
an idle head sends an empty one ten times a second, and the tail answers each. If a later batch is back and
an attempt has had no verdict, its window was lost. Reordering, which only the simulator causes, costs a needless epoch and nothing else.

A gap report carries how many committed rows the stage does hold. That one number serves three cases: a
lost frame, a prefix that one stage has evicted, and a replacement that holds nothing.

Endings can be lost too, and would leak pages for ever. Twice a second the head sends the list of live
attempts. That also lets a stage forget which have ended, so the fence against resurrection is bounded.

## Convoys: our wrong guess

We bounded each step at 12 ms of rows, as the prototype advised, and thought that convoys were dealt with.
Plain decoding then ran at **4.27** tokens a second (three runs, 4.26 to 4.30, 32 quiet cores, `steady`) against a limit of 5.56.
The mean trip looked healthy, because most batches were nearly empty; most *streams* were in the few large ones.
Stages only ever merge batches, so without something that splits them they coalesce, and 300 rows is under the bound.

The head now lets a step carry only a little more than its even share of the streams' newest tokens.
In virtual time (`experiments/traced`), speculation off:

| tokens a step | median tokens a second |
|---|---|
| no limit but the step's | 4.49 |
| 1.1 times the even share, no slack | 5.25 |
| 1.05 to 1.6 times, plus one | 5.31 to 5.32 |
| 2.5 times, plus one | 5.28 |

We use 1.4. It made no difference with speculation on (2.35 times off either way), so without this fix
our speed-up would have looked like 2.78, by slowing the baseline.
