# Embedding etcd: a member that does not trust its own disk

**The problem.** An operator had to start three members of etcd by hand, and after a lost disk had to run
`etcdctl member remove` and `add`. We wanted each gateway's machine to run its own member, unseen. It must then cope by
itself with coming back on an empty disk, or on an old copy of one.

**The choice.** At every start, a member throws its disk away and rejoins as a non-voting learner, if the others have a
quorum without it. So there is no old disk to detect. And the one thing that cannot be recomputed, the *roster* of which
machines have been admitted and removed, is not kept in etcd at all.

## Why not notice an old disk?

Raft's safety rests on a member remembering its votes and the entries that it has acknowledged. One that comes back with
last week's disk has forgotten both, and can help to elect a leader that lacks a committed write.

| option | outcome |
|---|---|
| Let etcd notice | What `relay up` does. A leader that remembers how far the member had got makes it stop, with "tocommit is out of range". But a new leader remembers nothing, and during an election nobody checks. |
| Count boots, and have the others remember the count | Misses a copy taken during the last boot, which is the likeliest copy: a snapshot of a running machine. |
| **Never vote from a disk while the others have a quorum** | There is nothing to detect. And the path that a rare disaster takes is the one that every restart takes, so it is well tested. |

This is cheap because etcd holds a few kilobytes. A learner has no vote, and etcd refuses to promote one until it has
caught up. `agent/etcd/member.py` has the three rules:

1. If another gateway has a quorum, the member has itself removed, added as a learner, and promoted.
2. If enough gateways answer to make a majority with it, and for 3 s none has had a quorum, it starts from its disk.
   This happens after a power cut at every site. **Here an old disk does vote,** because the only other choice is never
   to start. What it can lose is a recent plan. Nodes remember the highest version that they have seen, so the next plan
   still gets a higher one.
3. If every gateway answers, and for 15 s none has had a quorum, the first by name starts etcd afresh, and the rest join
   it.

The third rule also replaces etcd's `--force-new-cluster`. When two of three gateways are gone for good, the operator
says so with `relay remove`; then "every gateway" is the one that is left. Between four network namespaces on a busy
machine, with two of three killed, a ring of new machines served 20 s after the second removal.

## The roster is not in etcd

Rules 2 and 3 are acceptable only if etcd holds nothing that matters, and a removal matters: forgetting it lets a
machine back in. Our first sketch kept the roster in etcd, with a copy on each gateway's disk to put back what etcd had
lost. Once that copy existed and could be merged, etcd added nothing to it. So gateways just exchange copies twice a
second (`cluster/roster.py`). Machines, removals and revocations are sets that only grow, so the order of
merging cannot matter, and an old disk cannot undo anything. `relay remove` returns once most gateways have synced it to
disk.

The price is that nothing can be numbered: two gateways cannot agree on who is `perth-2`. A name is its site and five
digits of a keyed hash of its public key. In return a machine can be removed while etcd has no quorum, which is how a
quorum is got back.

We first let any gateway admit machines from its own copy, reasoning that merging loses nothing. The independent audit
broke that: revoke a join token on two gateways, switch one off, bring the other back on an old disk, and the token
admits a machine for good. The revocation was not lost, but that gateway had not yet heard of it. Now each admission
first exchanges rosters, and goes ahead only if all gateways answer, or a majority that have each heard from all the
others since they last started.

API keys had the same hole, so a gateway's process now starts only after one exchange of rosters. We wait for one
gateway and not for all, or one dead machine would keep every restarted API closed. The price is that two old disks can
still agree on a deleted key, until either hears from a third. Our first test of this did not fail on the old code: a
gateway does not listen until it reaches etcd, which hid most of the hole. With an operator's own etcd nothing hides it,
so the test uses that.

## Under faults

`experiments/gateway_faults.py` injects faults into three gateways on one host, under four streams, and waits until all
three serve and vote again. Seeds 5, 6 and 7, side by side on a busy machine, where starting a worker takes most of each
reboot:

| fault | whole again within, s |
|---|---|
| a member is killed, or loses its disk; a member, an agent or a machine wakes from a pause of 7 s | 1.6 to 1.8, which is when the script first looks |
| one, two or all three machines reboot | 8.4 to 10.1 |
| a machine loses its whole disk, and has joined anew | 4.6 to 4.8 |
| two members lose their disks, so etcd starts afresh | 21 |

No token was wrong, in 164 whole streams and 35 that were cut off with their own gateway. The script's first run found a
bug. A machine that restarted at once found its worker's port still held by its own dying worker, and took the next,
which belonged to its *registrar*, the server that admits machines. So the registrar moved, and every token pointed at
the wrong port. Ports are now remembered, and waited for.

## Smaller things

- **etcd's strict check on reconfiguration is off.** It refuses a new member while any member is down, which is exactly
  when a third gateway is wanted. It guards against a new voter that never starts, and ours are all learners first.
- **Two gateways are worse than one** for mending a ring, since a majority of two is both. We thought of leaving the
  second a learner until a third came, but a learner answers no linearizable read, so its registrar would be useless.
  The terminal warns instead.
- **A gateway alone listens for 1.5 s before it starts etcd.** Its disk may date from before the others joined, and then
  only hearing from them can tell it that it is no longer alone.

## The rules in 0.7

[The manual](../docs/deploy.md#three-gateways) has what a user needs. These are the finer points.

- **The etcd that comes with Relay is 3.5.1, which is old,** so it listens on loopback alone, and the agents carry its
  peer traffic inside Relay's own TLS, between gateways only.
- **etcd does not sync its disk,** so no repair waits for a slow one. After a reboot a member starts empty, and has no vote until it has caught up. If the others have no quorum without it, they start etcd afresh in 15 s.
  Each gateway saves a copy of the plans, so stages stay where their layers and pages are.
- **At most five gateways run a member of etcd,** at as many sites as there are. The others pass their calls on. A member that is away for 30 s is replaced.
  If three of the five are lost at once, the other gateways start etcd afresh, as long as most of all the gateways are up.
- `relay serve MODEL --etcd URLS --etcd-tls-dir DIR` uses an etcd of your own. Only gateways' machines talk to it, and clusters can share it. Relay cannot log in to it, so guard it with client certificates, and not with users. Leave its JSON gateway on, and set its `auto-compaction-retention`, since Relay does not compact it.
  To change either, or to go back to Relay's, run `relay serve` again: every gateway follows, credentials included.

## A mistake that a test found

API keys travel in the roster too, so that a key removed on one gateway is removed on all. Whenever the roster's keys
changed, we wrote them to the keys file, even if they had just been read from it. A test that rewrote the file caught
the agent reading it in the instant that it was empty, and then writing that emptiness back over the finished edit,
which locked everyone out. Now an edit must read the same twice, half a second apart, and is never written back to its
source.
