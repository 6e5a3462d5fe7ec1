# Limping: move the streams first, and let that be the test

*Later changes: this code has been [redesigned](busy-ring.md).*

**The problem.** A stage *limps* if it is alive but far too slow: it keeps pausing, its packets are late, or its
processor is throttled. It sends its heartbeats, so no failure detector sees it, and its streams run at a tenth of their
speed. Our first detector saw it, but it also evicted healthy stages in five different ways. Each was mended with an
excuse of its own, and a healthy Gemma ring on a busy machine was then evicted again.

**The choice.** Split the decision in two, so that the step which needs a guess is harmless, and the step which does
harm needs no guess. On a second of symptoms, a ring's streams move to its [twin](twins.md). That costs each a trip, and
it is also an experiment: if load caused the symptoms, they leave with the streams. A stage is replaced only if it is
still slow while its twin does at least two thirds of the work. All the excuses but one are deleted.

## What failed first

The first detector compared a ring with its twin or with a moving average of its own past, and replaced a stage after
five seconds of symptoms.

| a healthy stage was evicted because | the excuse that we added |
|---|---|
| The smoothed trip stays high for seconds after an outage. | Nothing counts for 4 s after a shared stall, or in a ring's first 15 reports. |
| On `thin`, a link's time for a row rises unevenly as load comes. | Links are left out of a stage's cost. A full link was still called limping in 7 runs of 10. |
| A new stage that was taking in its twin's pages ran four times slower. | Cost is not judged in a ring's first 15 s. |
| With 100 ms more on one route, noise in the pings named a culprit. | The margin went from 20 ms to 50. |
| Only sampled rows pay for the output matrix, so the cost of Gemma's last stage swings tenfold. | The last stage's cost counts only if its pings are late too. On a busy machine they were. |

Every row is the same mistake. The measure depended on load or on the moment, and "its own past" had been taken under
another load, at another moment.

## What replaces it

**A stage is compared only with witnesses that are measured at the same time:** its twin, and the other stages of its
ring. It must be twice as slow as the *slowest* of them. An outage, long contexts or a crowded machine slow the
witnesses too, so they are no symptom. The twin of a last stage pays for the output matrix as well, so a slow processor
there is now noticed.

| measure | what it catches |
|---|---|
| How much later than the quickest worker in its city it answers the gateway's pings | Pauses and delay, even on a ring with no streams |
| How long it holds a batch, and what a step of 128 rows costs it. Both must stand out. | A slow processor. The cost rules out a mere queue, and the holding time rules out a cost that is out of date. |
| The time that a trip spends between stages, against 1.5 times the twin's | A slow path between two workers. No stage is to blame, so only the streams move. |

Pings are needed because batches fall into step with a stage's pauses: on a light ring, one that was paused for 300 ms
in every 400 showed nothing in its trips. Of a worker's last eight pings, the second slowest counts. An outage delays
only one, as only one is in flight, so outages need no rule here.

The excuse that remains is that a new ring is not blamed until its twin [has refilled
it](twins.md#refilling-a-new-twin).

**Without a twin there is no experiment,** and a replacement costs every stream a prefill. So a stage must be three
times as slow as every other, and the last stage is judged by its pings alone.

| option | verdict |
|---|---|
| Compare the streams' tokens a second before and after they move | It measures what users feel. But it depends on the text, and a fault that ends as they move looks like proof. Not built. |
| Compare whole trips, and nothing else | The first stage paces a slow ring, so its trips should grow far less than its throughput falls. Not built. |
| **Witnesses, then the same measures on the unloaded ring** | Chosen. |

## How it did

On separate machines, a delayed stage and a pausing one each lost their streams 2 s after the fault, and their place
5.5 s later. On one machine all nine paused or delayed stages were replaced, and [eight of the nine
drills](twins.md#the-drills-of-04) kept the promised speed. In the other, a stage that paused for 75 ms in every
100 kept many of its streams for over 5 s. Such pauses make a ping only some 50 ms late, which is near the noise of a
crowded machine.

An hour at full load on shared hosts raised 19 false alarms, the longest of 4.2 s. They replaced nothing, and no gap in
that hour reached a second.

A harder test was an accident. Other work took the machine to a load of 155 during five minutes of drills, and every
process was starved in turn. Rings were called limping some 30 times, mostly for under two seconds. No healthy stage was
replaced, although one was marked for it and then cleared. On `thin`, at the same load, there were two alarms in two
minutes.

**A wrong guess.** We first counted a symptom as proof from the moment that the streams had left. But the measures look
back up to two seconds, so a stage that was slow *only* under load collected a little proof at each alarm, and was
evicted after a few. A test that we had written for this case caught it. Proof now begins two seconds after the load has
gone.

## The rules in 0.7

[The manual](../docs/operate.md#losing-a-worker) has what a user needs. These are the finer points.

**A stage is a straggler** if it is three times as slow as the stages that computed the same rows, allowing for what each measured when it joined.
That holds for the first and last stages too. The last is judged without its sampling and grammars, unless a twin shows what those should take. With a twin,
it must also be three times as slow as that stage of the twin, or ten times if the pair is crowded and there is no spare. A stage that keeps pausing is one too, if it answers pings three times as late as any other has in the last 10 s.
Stages that are slow by turns are all kept, and a full ring's pings are not judged. A spare is fit if it has loaded the layers, has [the memory](page-store.md#the-rules-in-07), and
was not three times as slow as the straggler when each joined.

**A path is slow** if the neighbour's twin or a spare in its city answers far sooner, or with neither, if a round trip takes far more than half a second.
So a slow route between two whole cities replaces nothing where both have a spare, and nor does a link that the ring's own rows fill, or a longer route from a gateway to a later stage.
A gateway's route to the first stage counts from three trips.

**A repair that did not help is not repeated.** Nothing puts off the first.

| after | then |
|---|---|
| A stage lost its place for a silence, and was heard again within 3 s | Silences must last 0.5 s longer to count. That doubles with each such false alarm, up to 2.5 s, but only for workers that have lately paused; for a link, it stops at 1 s. A quiet minute ends it. A worker that is killed closes its links, and is not waited for. |
| The same | Its stage goes home only when it has not paused for 10 s, or for 40 s if this has happened before. |
| A straggler was replaced | Its stage does not go home to it for 5 minutes, then 20, then an hour, unless it restarts. If the replacement straggles too, it is kept until 20 s have passed, the next for 80 s, and so on. |

A lost stage still goes to any worker at all. Any gateway may mend a ring, but only the elected one moves a later stage that works.

## Left undone

- A ring with no twin does not notice a slow path between two of its workers, or a slow processor in its last stage.
- Two limping stages in one ring are each other's witnesses, so neither is replaced. Their ring loses its streams only
  if its trips spend longer between stages.
- At a load of 80, a last stage slowed by 200 ms a step lost its streams only after 6 s, and kept its place. An idle
  stage's cost cannot be measured, so proof against a slow processor builds up only while a few streams are on it.
- Gateways do not vote. If the planner's gateway has a bad path to one stage, it may have that stage replaced. This and the two stages are open, as [H545](bugs/h545-two-slow-stages.md).
