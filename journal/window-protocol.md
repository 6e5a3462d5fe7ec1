# The window protocol: rolling back four KV caches without a repair trip

**The problem.** In speculative decoding on one machine, a draft is verified before the next one is made. Relay's
verifier is three cities away from its drafter, so the first stage keeps sending draft tokens for a whole trip round the
ring (about 200 ms) before it hears whether the earliest was right. Four KV caches must follow it through every reject.
They must spend no trip on repair, and must never give a wrong token when a message is lost, late or repeated.

**The choice.** The first stage numbers each sequence's rows in the order in which it sends them, and that number is the
row's KV cache *slot* on every stage. Each row also names its parent's slot, so the rows in flight may form a tree. One
sequence's rows in one step are a *window*. A reject starts a new numbering, an *epoch*, and the first window of the new
epoch says which slots to keep. So the rollback travels with the corrected token, and costs no trip of its own. [The
architecture](../docs/architecture.md#a-reject-and-its-rollback) has a timeline of this.

## How a window addresses the KV cache

| option | outcome |
|---|---|
| By position. A window is a run of positions, and a rollback is a length. This was the starting design. | A position can then hold only one draft. Sending a second choice, or a better draft, needs a new epoch, which throws the first choice away. |
| By physical slot, with the first stage assigning every stage's memory, as vLLM's scheduler does for its workers. | The least work for later stages, but they could neither drop stale windows nor evict pages by themselves. Not built. |
| By row id, with a dictionary of ids and parents on each stage. | To notice a repeated or missing window, a stage must compare sets and not two numbers. Not built. |
| **By slot in the order sent, each row saying how many slots back its parent is.** | Chosen. A chain is the special case in which each slot equals its position. A window follows a gap exactly when it does not start at the cache's length. |

Here the committed text ends in `A`, and the model's true continuation is `b k X`:

```
epoch 0    slot     10    11    12    13    14
           token    A     b     c     k     d        A - b - c
           parent         10    11    11    13                \ k - d

The verifier accepts b and k, and then samples X, which no draft has. That is a reject.

epoch 1    slot     10    11    12    13
           token    A     b     k     X              "keep 13 slots; the last comes from slot 13"
```

We built this before we knew that [draft trees](draft-trees.md) would pay. The reason at the time was smaller: the
drafter needed a way to overrule an n-gram draft that had already left, without a new epoch. Trees then turned out to be
our largest single gain.

**The trap in it.** A slot number means something only within its epoch. A stage that had missed a whole epoch would
move the wrong rows and carry on with no error. So a stage moves slots only if the new epoch is the very next one.
Otherwise it accepts only a cut back to rows that it knows to be committed, and failing that it reports a gap. For the
same reason, a step never merges a rollback with earlier rows of the same sequence.

## Noticing a lost window

If a sequence's latest window is lost, no later one arrives to reveal the gap. The starting design waited until the
verifier's answer, the *verdict*, was "long overdue". But no one timeout suits both 1 ms links and a saturated ring.

Links keep their order, so we use order instead of time. Batches are numbered, the last stage answers every batch, and
an idle first stage sends an empty one ten times a second. If a later batch has come back and a sequence still has no
verdict, its window was lost. Reordering, which only the simulator causes, costs a needless epoch and nothing else.

A stage that finds a gap reports how many committed rows it does hold, and the first stage goes back to there. That one
number serves three cases: a lost message, a prefix that one stage has evicted, and a replacement stage that holds
nothing.

The message that a sequence has ended can be lost too, which would leak its pages for ever. So twice a second the first
stage sends the list of live sequences. The list also bounds what a stage must remember in order to stop a late window
from reopening a finished sequence.

## The rules in 0.7

[The manual](../docs/architecture.md#a-reject-and-its-rollback) has what a user needs. These are the finer points.

A stage checks that a window starts where the sequence's KV cache ends, and so drops a repeated window and reports a missing one. To save work, the fence also rises as soon as a rollback enters the stage's queue (`ring/batch_queue.py`). The last stage skips rows that it already knows to be wrong; the stages before it cannot know.

Rows enter the prefix cache only once they are in place. So a sequence with 256 out of place gets no more drafts until it has rolled back, and one
that ends sends its last moves in an `Ending`.

## A wrong guess: bounding the step does not prevent convoys

A *convoy* forms when most streams end up in one large batch, which then occupies one stage while the other three are
idle. We limited each step to 12 ms of rows, as a prototype had suggested, and thought that this dealt with it. Yet
without speculation, 300 streams ran at **4.27** tokens a second each, where the links and the stages' fixed cost allow
5.56 (three runs, 4.26 to 4.30, on 32 quiet cores).

The mean trip time looked healthy, because most *batches* were nearly empty. Most *streams* were in the few large ones.
Stages merge batches that are waiting and never split them, so batches coalesce, and all 300 streams' rows fit under the
12 ms limit.

The first stage now lets one step carry only a little more than its even share of the streams. In [virtual
time](README.md#the-setup-behind-the-figures), with speculation off, almost any such limit recovers the loss:

| streams' newest tokens allowed in a step | median tokens a second |
|---|---|
| no limit but the 12 ms | 4.49 |
| 1.1 times the even share | 5.25 |
| 1.05 to 1.6 times the even share, plus one | 5.31 to 5.32 |
| 2.5 times, plus one | 5.28 |

We use 1.4. With speculation on it made no difference (2.35 times the mended baseline either way). Without this fix,
then, our speed-up would have read 2.78, only because the baseline was slow.
