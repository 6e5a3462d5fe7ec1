# `relay up` runs the real agents

**The conclusion.** `relay up` now runs the agent of `relay serve` and those of `relay join`, each in a thread. Its
machines are admitted by the registrar, and reach etcd through the guard. Its own supervisor of processes, and its own
way of mending etcd, are gone.

**The problem.** Tests, benchmarks and fault runs all stood on `relay up`, which started workers and three members of etcd
by itself. So what was measured was not what users ran, and [faults in the agent](one-guard-a-class.md) went unseen.

| option | |
|---|---|
| A `relay join` process for each machine | The most faithful. But it is eight more interpreters to start before any worker can, and faults would need a channel into each. Not built. |
| **The same agents, in threads** | Chosen. A fault reaches the agent's child directly, and a thread can enter its city's network namespace. |

Start-up is no slower, since machines are admitted while the kernels load. On six shared cores of a busy machine, in
alternating runs, `relay up` said "Healthy" after 17.2, 12.0 and 11.0 s before, and 12.4, 12.8 and 9.8 s after. The eight
idle agents use a tenth of a core between them, which the old supervisor did not.

**What still differs from real machines.** Names are given (`perth-2`), by entering each key in the roster beforehand.
All machines share one copy of the model's files. Agents' own calls to each other are neither delayed nor cut, and faults
strike nodes and etcd's members, never an agent: `tests/agent/` does that, with real commands.

**What changed for fault runs.** etcd has a member for each gateway, as on real machines, and not always three. So a run
that aims at etcd starts three gateways. A member that restarts now rejoins as a learner, as users' do.
