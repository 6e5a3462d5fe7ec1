# H11: Sound stages were replaced again and again

State: mended. The first repair for a fault is as quick as ever. If it proves needless or useless, the next must wait longer.

## How it showed

13 times in 150 s when every worker paused for up to a second at a time. 5 times when a route that no token takes grew by 40 ms, and 61 when
only one of two gateways had that route.

## Cause

The planner remembered nothing of how its repairs had turned out. A gateway compared each ping with the quickest ever. And any gateway
could take the election for any move, so each undid the other's.

## Fix

- `control/planner/hindsight.py` learns from the plans, so every gateway learns alike. A stage that lost its place and was soon heard again is a
  false alarm, and doubles the time for which a suspicion must stand. A worker that has not been pausing gets only the first 0.5 s of that,
  so a dead one is still replaced in time. A stage goes home ever more seldom to a machine that lost it, and a straggler's replacement that
  straggles too is kept for ever longer. [The table](../twins.md#the-rules-in-07) has the times.
- A gateway compares a ping with those of the last 3 s, which shows pauses. A delay that stays is for the stage's neighbours to report
  ([H10](h10-rings-left-unmended.md)), since it matters only on the tokens' path. That to the first stage is compared with those to its city's other workers.
- A gateway that is not elected commits only if a stage is lost or draining, if the first stage is slow for it, or if another gateway cannot hear a ring that it hears.

That left three repairs in 150 s among pausing machines: now and then one was the only one to pause, and so a straggler. The others now count at
their worst of the last 10 s, and the case against one stage weakens while another is slow.

Over six seeds each, pauses of up to 1 s then cost one repair in 150 s, with one gateway or three, and with twins. Pauses of up to 2 or 3 s cost two to five.

A fresh seed of the liveness mode, 20007, then found one more. Two spares could send but not hear, and a broken ring tried them in turn every few seconds, for ever.
A worker that was blamed, and has not been heard since, is now tried again only while no ring is serving.

## Test

`tests/simulator/test_needless_repairs.py`. The simulator's liveness mode also counts repairs.

## Cost

Until a minute passes with no short silence after a false alarm, a dead stage is replaced 0.5 s later. If it had itself been pausing, and there have been
several false alarms, that is up to 2.5 s. A straggler whose cause has passed gets its stage back after five minutes, not one. A steady delay that no
token meets, or that adds little to a trip, no longer costs a stage its place. A gateway that restarts has forgotten all this, and may make one more needless repair.
