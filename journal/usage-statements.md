# Only a machine's own word accounts for its usage

Each gateway and front now leaves a *statement* in the roster as it starts, once a day, and as it stops. Totals and removals go by those, and by words given after the question was asked. A wait that runs out can make a gap, and can never close one.
The price is that a dead gateway or front needs `--force`, and that totals for about two days then say for good that they may be short.

## The problem

Five bugs in two releases had one cause: [L1052](bugs/l1052-removed-front-loses-its-last-usage.md), [L1460](bugs/l1460-long-hung-front-was-removed.md), [L1500](bugs/l1500-one-force-removed-three-holders.md), [L1760](bugs/l1760-restarted-coordinator-forgot-a-hung-front.md) and [L3000](bugs/l3000-cut-off-gateway-was-removed.md).
A machine that could not be found was taken to have nothing, and each fix added one more place to look for it. A cut that hides a gateway from all of them can always be drawn, and a dead gateway's disk has up to two seconds that no other has.

## What is kept

| in the roster | what it tells |
|---|---|
| A statement for each machine | The first day that it may have unsaved usage of, and whether it has stopped. A gateway's is void once it announces another start. |
| A version for each usage log | What a whole total must reach, and that log's days |
| The day of each removal | Where the doubt about that machine ends |
| Each return on an old disk | Days that the lost disk may have had usage of |
| Each front that ended with unsaved counts | Their days |

Gaps are derived from these when a total is asked for. So if news of a restart arrives after a removal that seemed safe, the gap appears then.

A front's counts are too brief for the roster. Its processes tell their agent the age of their oldest unsaved report four times a second, and a lone front's agent passes that on as it polls.

This replaced the probe of a coordinator's port, the wait for its lease to lapse, the coordinators' lists of hung and seen fronts, the five seconds after which a front was gone, the count of holders that were lost together, and the sleep before a hand-over.

## Options

None of those that lost was built.

| option | why not |
|---|---|
| Ask the workers which gateways they hear | It is one more place to look. A gateway that they have just lost still has what it served before. |
| Gossip every version between the accounts processes | It is exact to a few seconds, but a new gateway would serve before its first round, which is [L3001](bugs/l3001-history-was-lost-before-it-was-copied.md) again. The roster is there before it serves, and workers keep a copy. |
| One number for each gateway, the sum of its versions | A running log's growth hides an old log that is missing. |
| A statement every hour | Each change of the roster goes to every worker. Gaps are counted in days anyway. |
| After `--force`, doubt every day so far | It needs no versions, but one lost machine would spoil every earlier bill. |
| Coordinators ask the fronts | A front that has left all its coordinators is the one that matters, and the answer reached the agent only through a front. |

Our first plan had a front say only when it began and ceased to hold counts. Then one that hangs looks like one that holds nothing, and a line that is lost leaves the wrong state for good.

## What is left

- A front that is killed loses the counts that it held. A gap says so only of those that it had held for 3 s ([W3300](bugs/w3300-dropped-counts-left-no-gap.md)).
- A gateway that goes back to a copy of its disk from the same life and day is noticed only if the copy lacks a version that the roster has.
- One that is restored after Ctrl-C or a kill leaves a lasting gap, even if the others have all its usage. So the manual says to use SIGTERM.
- A request that runs for over a day may be of a day before its machine's gap begins.
- Machines that 0.7 removed by force left no statement, and make no gap.
