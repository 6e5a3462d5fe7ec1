# Live settings, and upgrades of one machine at a time

**Four limits change in running nodes, and every other setting is a new pool of the same model. Builds talk if their ranges of protocols meet, and builds that give other tokens get their own part of etcd.**
With stock clients that never retry, no request failed through either. Those were single runs of `tests/agent/test_config.py` and `tests/agent/test_rolling_upgrade.py`, with six clients.

## The problem

Changing `--max-queue-s` took three gateways down for 18 s, and cut every stream. Each option was a flag of each node, so any change restarted them all, and founded etcd afresh.
And one string, the fingerprint, said both whether two nodes could talk and whether they gave the same tokens. So every release was a second cluster.

## Telling running nodes

| way | why not |
|---|---|
| A key in etcd | etcd may be lost or founded afresh, and a front does not read it. An operator's choice cannot be recomputed. |
| A line on the node's standard input | A front's forked processes would share the pipe, and each line would reach only one. |
| **The roster, and a file of orders that the agent writes** | Chosen. Nodes already watch such files. On a full disk a machine went on with its last orders, until [H352](bugs/h352-full-disk-misses-orders.md). |

We meant at first to make `--speculation` live too. Turning it off would be one line, but turning it on needs a drafter, room for it in the KV cache, and another split of the layers.
A pool of the same model does all that already, and fronts carry streams between pools of one fingerprint. So there are two mechanisms, and none for each setting.

A flag and a command can disagree. If the flag always won, a reboot under systemd would silently undo `relay config set`. If the command always won, editing the unit would do nothing.
So the roster also keeps the flags of the last start, and a flag counts as a choice only when it has changed.

## What a later build breaks

Ranges of protocols took 40 lines. We guessed that the rest would work, since msgspec ignores unknown fields. To find out, `tools/later_build.py` makes a build in which every record and message has one more field.

| what would have broken | how we knew | remedy |
|---|---|---|
| An unknown field of a job or its sampling was dropped, which gives wrong tokens | Known beforehand | Whatever decides a token forbids unknown fields. |
| The roster and the keys are compared by digest, so two builds would never count as synced | By reading | Such records leave out their defaults, and those that are arrays may never grow. |
| A spec listed every option, so an older worker refused a newer gateway's unused one | By reading | A spec lists only what differs from the defaults. |
| A machine refused its own join token, which it checks by writing it again | The first run | A token may never grow. |

Leaving out defaults was itself a bug at first. msgspec omits only the very object that is the default, so equal records had different digests, and gateways could fail to sync. The seeded histories caught it, and digests now go through `merging.canonical`.
Forbidding unknown fields broke `relay reference`, which had relied on their being ignored. We did not write the protocol into each plan, as we had sketched: no feature needs it yet, and each node's range is in etcd for the first that does.

## Builds that give other tokens

Under one planner, the second such worker to be upgraded broke the only ring, and nothing served until most gateways had followed.
We sketched an edition on each pool and each machine in the catalog, with a replacement that starts by itself. That touches every rule of staffing and of cells.
Putting the edition in the pool's prefix in etcd gives the same separation in about 20 lines, and `/health` moves the clients.

Its costs: a gateway's `relay status` shows only its own edition's machines, and the old edition's plans, about a kilobyte a ring, stay in etcd.
