# Rings as short as the machines allow

**The choice.** Without `--sites`, a ring is formed by its measured trip, and inside one city wherever a city can hold it. A running ring moves when free machines
would make it clearly shorter. The move is not a new mechanism: the planner changes its stages' *homes*, and they go home by the ordinary planned move.

**The problem.** The planner took one machine from each city in turn, and measured only to order them. Four machines in each of four cities made three rings of 160 ms,
where three of no delay were possible. With four Australian and four European sites, every ring crossed continents.

## Forming

A city that can hold a whole ring gets one, and such cities take turns, so that a lost city stops few rings. Breaking such a ring up cannot help another, if no detour is shorter than a direct path.
For the machines that are left, a beam search over the stages (`planner/tours.py`) lists the shortest tours. The shortest may leave only distant machines for the next ring, so each of the best few is completed
greedily, and the least total wins. If the nearest machines cannot hold the model, or are so slow that a longer way round is quicker, the search is run again without their kind.

As many machines stay free as before, one for each city, but they need no longer be *in* each city. Four cities of four make three rings inside cities, and the fourth city's machines are the spares.
A spare in every city would have left three machines in each, and trips of 40, 120 and 120 ms. The price is that such a stage's partner is not beside it.

## Moving

Machines join one at a time, so the first ring is formed of whichever came first. Forming alone is then worth little: see the last rows below.

| not chosen | because |
|---|---|
| Work out the best layout of all rings, and move to it | Two rings may each hold the machine that the other needs, so a stage must be parked elsewhere, which for a while is worse. A planner with no memory would undo that. And many layouts are equally good, so sound rings would move. |
| Random search: break up two or three rings and rebuild them | Likewise, and two searches in a row may disagree. |
| Form the better ring beside the old one, and drain that | It needs a whole ring of free machines, and a cluster has a spare a city. |
| Dissolve and form again while idle | An outage for as long as layers take to load. |

So one ring moves at a time, and each of its stages stays or goes to a free machine. A move must save 8% and 5 ms. The one exception: two rings that each have two stages in each of two cities, with a spare in each, gain nothing by any single move.
A ring may therefore gather into one city at no gain, if that lets another gain. Both kinds lower (trip, stages outside the main city), so the moves end. A machine counts only once it has been there for a while, so one that keeps restarting moves nothing.

A ring that was rebuilt elsewhere after losing its city does not go back a stage at a time: where going home would lengthen its trip, its home becomes where it is.

## Measured

`python -m experiments.short_rings 150`: two to seven cities on up to three continents, two to five stages, up to 20 machines, against a search of every choice for the same number of rings.

| machines join | `--rings` | all trips over the best's | layouts within 1.1 | worst excess of the mean trip | moves a ring |
|---|---|---|---|---|---|
| together | unset | 1.007 | 97% | 5 ms | 0 |
| together | as many as possible | 1.001 | 100% | 5 ms | 0 |
| one by one | unset | 1.029 | 95% | 26 ms | 1.1 |
| one by one | as many as possible | 1.070 | **81%** | 34 ms | 1.3 |
| one by one, with no moves | unset | 4.2 | 17% | 363 ms | 0 |
| one by one, with no moves | as many as possible | 3.3 | 14% | 355 ms | 0 |

The last two rows are of 200 layouts, and came by accident: the test's rings were never seen to be idle, which a move then needed. That run also had a gateway that reported other delays than its layout's, which cost the first rows 5 to 10%.

**Not every layout is within 1.1.** With no machine to spare, a ring has nowhere to move. Where machines join together, the misses are a few milliseconds that were given for a spare in the ring's own cities,
and rings chosen when fewer were expected to follow than did.

## What a ring inside one city gains

**It makes streams 2.8 times as fast at 20 streams, and only 1.34 times at 300.** At 300 the first stage's own work is the limit, and shorter hops do not shorten that.
[Later work](sharing-the-interpreter.md) removed part of that cause, and on 32 cores gave 1.6.

These are the median stream's tokens a second on `steady`, with speculation and real processes, at `d828b63`. `harbourline` had 18 cores of a quiet AMD EPYC, and `lan` the other 14, which gives
each of its stages two threads. Every output was exact. The machine's host was busy during the first run of each.

| streams | `lan` | `harbourline` | gain |
|---|---|---|---|
| 20 | 64.7, 68.2 | 23.9, 23.7 | 2.71, 2.87 |
| 300 | 14.71, 16.79, 16.95 | 11.27, 12.45, 12.65 | 1.31, 1.35, 1.34 |

Earlier figures showed no gain at 300. They set `lan` on eight cores, with one thread a stage, against `harbourline` on 32.

### Where the milliseconds go

`python -m experiments.timeline --profile lan --spares 0` times every worker under 300 streams. On five cores of a busy machine, with one thread a stage, a trip took 66 ms:
42 of modelled steps, 4 on the wire, and 3.2 more at each hop. The first stage's cycle took 14.3 ms, where its model says 11.2. Of that, scheduling was 2.4, the layers 5.0, the drafter 1.7, verdicts 2.0 and sockets 2.2.

We suspected the links. But `--tcp-only` made 14.3 tokens a second against 17.7, in one noisy run each, and sealing and opening packets were 1% of a middle stage's samples.

So we gave each of the two excesses to a ring in virtual time, on generated `steady`:

| virtual time, with | 20 streams: `lan` | `harbourline` | gain | 300: `lan` | `harbourline` | gain |
|---|---|---|---|---|---|---|
| neither | 73.4 | 23.3 | 3.15 | 28.4 | 15.2 | 1.87 |
| 3.2 ms at each hop, in place of 0.5 | 60.9 | 22.2 | **2.74** | 27.9 | 14.8 | 1.89 |
| a first stage's cycle 28% longer | | | | 21.4 | 13.3 | 1.61 |
| both | | | | 18.9 | 13.0 | **1.45** |

    python -m experiments.traced.sweep TRACES steady:lan,steady traced.HOP_OVERHEAD_S=0.0032,traced.FIRST_STAGE_OVERHEAD=0.28

The hops explain all of the shortfall at 20 streams. At 300 they cost nothing by themselves, since a ring with time to spare hides them behind drafts. The longer cycle takes that time away.
On `lan` there are few drafts to give up (1.3 rows a token, against 3.4), so the loss falls on true tokens, and the hops are then no longer hidden.
With both, speculation is only 1.07 times off. The rest, from 1.45 to 1.34, we have not traced.

### What would remove it

Neither of these has been tried.

- **Take the bookkeeping off the first stage's computing thread.** Scheduling, verdicts and sockets are 6.6 of its 14.3 ms, and share one interpreter with the layers. If the next step were decided in another process
  while this one ran, or in compiled code that frees the interpreter's lock, the cycle would fit its model. The table's second row says what that is worth: 1.89.
- **Run fewer streams on each ring.** That work grows with the streams in a step, so a twin halves it.

## Retiring

A ring whose machines had been removed stayed `down` for good. The planner cannot tell scaling in from a long outage, so it is told: a ring that cannot be repaired, and waits for a machine that `relay remove` has named, is dissolved, and its other
machines become spares. The last ring is kept, so that its stages keep their layers for the machine that is to come.
