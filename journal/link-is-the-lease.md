# The link is the lease

**Workers no longer talk to etcd.** A worker sends its record and its suspicions to its own cell's coordinators, and takes plans from them.
It is registered for as long as one of them hears it. etcd still decides the plans, and which lives are members.

## The problem

With 700 hollow workers and 56 gateways, leases lapsed even when idle, and only 155 of 168 rings formed. Every worker renewed a lease each 1.25 s
and kept three watches, through any of the cluster's gateways. So every agent worked for every cell, and about 300 renewals a second reached etcd's leader through one Python process.
When that was late, healthy workers lost their leases, which made more writes.

## The design

```
worker ── Record ──> coordinator ── at most five writes a second ──> etcd
       <── News ───              <── one watch ───────────────────
```

- **Either end may dial.** Records ride on the link that a coordinator already keeps to each worker. A worker dials up to three coordinators only while
  fewer than three call it: as it starts, or for good if it can take no calls. So an idle cell has no more links than it had.
- **Coordinators copy records into etcd, with no lease.** Agents read them there, and so does a coordinator that cannot hear some worker. Each entry names its *sponsor*.
  Only that one changes it, until it is no longer registered itself. It lets the entry go after 4 s of silence. Any that hears the worker then takes it over, and if none has within a second it is deleted.
- **Which lives are members is etcd's word.** A record that comes by a link only makes its member fresher, so a suspicion reaches the planner with no write.
- **Plans are committed as before,** by one transaction that holds only if no plan has changed. So two planners cannot give one worker two stages.
- **A coordinator's own pauses do not count** towards a worker's silence. One that is starved gives nobody up, where etcd would have let every lease lapse.
- Of two lives under one name, the younger wins. A record carries its age, so no clocks are compared.

## What lost

None of these was built.

| option | why not |
|---|---|
| Leases of 30 s, through the cell's own gateways | It keeps the guard, the batches and the shared watches, and a dead spare would count for 30 s. |
| Workers only in coordinators' memory | Changes of pool, cells' growth and `relay drain` read all pools from one agent. And planners that disagree on which life has a name would undo each other's repairs. |
| Each record under its coordinator's lease | A lost gateway would take its workers out of etcd for a moment, and an agent might act on that. |
| A copy of each record from every coordinator | Writes would grow as gateways times workers. |
| An etcd for each cell | One etcd now takes a renewal from each gateway, and nothing else when idle. |

## A wrong guess

A repair also replaces the ring's other workers whose whole city is unheard. With the gateway's links dropping for 0.6 s in every 1.8 s, a repair fell in one of those gaps, and moved a healthy stage.
We first excused cities during an outage, which changed nothing: the nearest city goes quiet before most workers do. Now such a city must have been quiet for about as long as the ring has been broken, or for `--suspect-after-s`.

## Pings

Every worker sent each gateway ten heartbeats a second, and was pinged four times. Now only a first stage speaks unasked, and not in a tenth of a second in which it has sent something else.
Any other worker's silence counts from when its echo was due. Two things needed more than that:

- **A deaf stage** accuses both neighbours, and a gateway must know by then that it hears nothing. So a stage that has missed a neighbour for a third of `--suspect-after-s` sends heartbeats too.
- **A lost city's spare** must be known to be lost when the suspicion arrives. With one ping a second it was not, and was tried first. So that same heartbeat has the gateway ping everyone,
  and a worker that misses this ping counts as silent since the alarm's cause. A cell that has any stream is pinged four times a second throughout, which also keeps stragglers' echoes as they were.

## Spares, and a planner's own write

Among more than 32 members, no stage gets a new spare until none has joined for 2 s. A planner that has committed waits for its watch to show the outcome.
A cell of 100 hollow workers formed with 97 proposals, where it had taken 261. The two were not measured apart.

## etcd's disk

With each sync of the only gateway's disk taking 2 s, a lost stage was not replaced for as long as that lasted. etcd now runs with `--unsafe-no-fsync`, and the same run had no token for 2.7 s.
A member that forgot a vote or an entry must not go on as if it had not, so its folder's name includes the kernel's boot id. After a reboot it has no disk, and joins as a learner.
A folder in memory would do the same, but a container has 64 MB of that, and etcd needs 150.
The plans must outlive a reboot all the same, so coordinators [save a copy](bugs/t1740-a-reboot-forgot-the-plans.md).

## Gossip

A gateway that heard of no quorum called all the others each 1.5 s, so an outage of etcd made gossip grow as the square of the gateways, just when they were short of time.
Now only the members and the first five by name do that. A gateway that has been silent for 10 s is called no more often than when it answered.
**The five members still call everyone,** since a member is open only while most gateways have lately had its stamp. That is 18 calls a second at 28 gateways, and as many in return.

## What an idle gateway takes

**The aim of 0.2 cores was missed.** `python -m tools scale --rings 24 --gateways 3 --idle-s 20`, on four cores of a Xeon Ice Lake at 2.8 GHz whose other cores were busy, with one run each:

| | coordinator | agent | etcd | front | formed in | workers given up |
|---|---|---|---|---|---|---|
| with the new pings | 0.25 | 0.12 | 0.05 | 0.03 | 66 s | not counted |
| and a longer rest for the planner, fewer heartbeats from first stages, and fewer looks at `/health` | 0.26 | 0.13 | 0.06 | 0.03 | 76 s | 0 |

The earlier design was not run beside these, so **they show no gain.** Another run of it, on a Xeon, had 0.26 and 0.16. Other changes landed between the two rows.
In the first, of the coordinator's samples in Python, 27% were the planner's, which rests less in the first minutes after a change. 15% read datagrams, all from the 24 first stages,
13% were its tick, and 3% sent pings. So the next things to cut are an idle ring's statuses, and the tick's passes over every worker. Of the agent's samples, 13% carried etcd's heartbeats.

With seven gateways starting on those four cores, the hollow machines' process waited twice as long as it ran, and nine times a worker was given up before two rings had formed.

`python -m tools scale churn` asks for five cores, and **failed its one run on those four.** No read of etcd failed, and no coordinator's lease lapsed. But workers were given up 63 times,
and two totals said that they might lack a gateway's usage. A sponsor then deleted an entry as soon as it alone had lost the worker. It now lets the entry go first, and the run has not been repeated.
