# H3: An old or slow etcd stopped a sound ring, and a gateway that was cut off founded a second etcd

State: mended. Gateways write back the plans that etcd has lost, most gateways must agree before etcd is founded
afresh, and the cluster's fingerprint is that of most gateways. This also mends the part of L2 in which an early disk
kept an etcd of its own.

## How it showed

1. The only gateway came back on an old disk. Its workers ignored the old plan, and the ring never served again.
2. etcd was paused for 22 s. It was deleted, and the ring that was serving was formed anew.
3. One gateway of three was cut off just before etcd was given up. It founded its own, and two planners shared the workers.
4. A gateway died as a learner, and later another was lost. The two that were up never had a quorum.
5. One gateway had another version, and registered first after a power cut. The other two were refused for good.

## Cause

Nodes never go back to an earlier plan, and nothing brought etcd forward. Founding etcd needed a word from every gateway,
which could be 2.5 s old and promised nothing. The fingerprint was that of whoever had registered.

## Fix

**Plans** (`control/plan_memory.py`). Every gateway remembers each ring's latest plan, and writes it back word for word,
so the generation goes on. If none remembers, a stage says which version it needs, and etcd's plan gets a generation
above that. A remembered plan whose workers are unheard never displaces etcd's: the gateway may have been away for long.
A node whose name is held by a "later" life now waits for that record to lapse, since it may come from an old disk.

A first attempt had a stage ask for a version above any that it had seen as soon as etcd disagreed. That raced with the
writing back, and began a needless generation. It now asks only for what it holds, if that is above etcd's.

**One etcd** (`agent/etcd/rules.py`, which has no I/O). Taking a new stamp is a promise to leave every earlier etcd. A
gateway founds one only when most have taken its stamp. The rest may be running the earlier one, even with a quorum,
since a new etcd has one voter. So a registrar lets nodes in only under a lease from the other gateways, and the founder
waits that out. A member that finds a larger etcd under its own stamp closes at once, and rejoins as a learner.
That was not enough: the others' leader can hang such a member, which then cannot say whom it lists. So one that has never
had a quorum with another gateway also rejoins, after 8 s behind the others.

A slow etcd is still given up after 15 s, since it cannot be told from a broken one, but that now costs no stream anything.
The time doubles while new ones fail to start.

**Fingerprints** (`control/ballots.py`). A gateway that meets another fingerprint leaves a ballot in etcd. Most ballots
win, and a registered gateway that has lost exits. In a tie the side with a ring stays.

## Test

`tests/simulator/test_forgetful_etcd.py`; `tests/agent/test_etcd_rules.py`, with 200 histories of kills, hangs, lost disks
and one-way cuts; and in `tests/control/test_etcd.py`, the odd gateways and the plans that are written back.

## Cost

- A gateway that has not heard from half of the gateways for 6 s refuses calls to etcd. With one away, founding takes 8 s more.
- If every gateway has restarted and etcd is empty, rings are formed anew, and layers may move. No stream is open then.
- Upgrading most gateways of a running cluster to another fingerprint now puts the others out. It was never a rolling update.
- Protocol: `Gossip.has_quorum` became `Gossip.etcd`. etcd has new keys under `relay/ballots/`.

## Attempts to break it

Fourteen drawn histories in the simulator mixed empty and old disks of etcd with replaced stages and restarts of gateways and
workers. Each ring served and was mended afterwards. With real gateways, an early disk rejoined the others' etcd after a cut.

By reading, two gateways that differ take turns for as long as neither has a ring. That ends once either's workers form one.
