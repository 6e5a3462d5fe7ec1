# API keys change only by command

Keys are made and revoked by `relay keys`, and only their digests are kept. The issued and the revoked both only grow, so copies may meet in any order and at any age.
They lie beside the roster in 256 shards, and a change costs one shard on each disk and each link. `--api-keys FILE` is a read-only list for its own gateway.
With 100,000 keys, a new key works and a revoked one is refused on three gateways within 0.8 s of typing the command. [The manual](../docs/tenants.md#api-keys) has the commands.

## The problem

Of the 19 bugs that lost data, 13 were about reading an operator's intent out of a text file, or upgrading from one. Three stayed open
([L1](bugs/l1-keys-that-merge.md), [L7](bugs/l7-old-copies-delete-keys.md), [L14](bugs/l14-deletion-outranked.md)). Removals and revoked tokens use the same gossip, as plain growing sets, and had one bug between them.

Two decisions made the class: a missing line meant a deletion, and a deletion could be undone. A backup that is copied back has the same bytes and the same time as an edit that
deletes the newer keys, so no reader can be right. 0.4 had 924 lines that tried: version lines, leases on the file, inotify, and a guess at whether a last line was whole.

It also had to keep every key in the clear, to write it back into other gateways' files ([S13](bugs/s13-keys-in-the-clear.md)). And one edit among 100,000 keys froze the agent for 8 s, which lapsed etcd's leases.

## Where the keys live

| option | why not, or why |
|---|---|
| A better reader | No reader can be right, as above. |
| In etcd | Ours is founded afresh, empty, at any change of a setting and after 15 s without a quorum. Keys must be revocable while it is down, and growing sets need no consensus. Not built. |
| In the roster, with a cap of 10,000 keys | The least code. But every change rewrites, hashes, seals and sends everything. 0.4's roster was 21 MB on disk at 100,000 keys, and 5.9 MB sealed, which a worker could never hand back through the registrar's 4 MiB. |
| A log of changes, with a position for each peer | A change would cost 100 bytes. But any disk may be an old copy, so a position proves nothing, and a comparison of contents is needed as well. Not built. |
| **Shards, compared by hash** | One rule serves the disk, gossip, workers and the gateway's process, and it remembers nothing about a peer that could go stale. |

A shard is the keys whose digests begin with the same two hex digits. Its hash is cached, and a merge that adds nothing returns the same object, so the rest are never touched.
A message carries every hash, about 6 kB, and up to 16 differing shards. The roster no longer grows with the keys, and no message grows with more than a sixteenth of them, so nothing
outgrows a revocation ([S7](bugs/s7-roster-outgrows-revocation.md)).

Moving a copy in pieces touches [catching up](../docs/operate.md#catching-up). A machine's word now counts only with the message that leaves nothing of its copy unseen (`Keyring.covers`).
With that check planted out, the histories fail. While a worker is still bringing news, the wait for it begins again.

## Figures

`python -m experiments.many_keys N`: three gateways and a worker on loopback, on four cores of a shared machine whose load was between 7 and 50. Each row has 20 creations and 20 revocations, and is one run, but
for 100,000, where it is the worse of two. Times are from the start of the command's process, which is most of them.

| keys | until all three obey: median, worst | written by a gateway, a worker | agent's longest pause in changes | import; longest pause in it | `list` | agent's memory | leases lapsed |
|---|---|---|---|---|---|---|---|
| 1,000 | 0.65, 0.82 s | 7, 6 kB | 0.01 s | 1.7 s; 0.18 s | 0.5 s | 265 MB | 0 |
| 100,000 | 0.61, 0.78 s | 45, 21 kB | 0.02 s | 3.2 s; 0.16 s | 1.2 s | 403 MB | 0 |
| 199,000 | 0.59, 0.89 s | 82, 38 kB | 0.01 s | 6.7 s; 0.53 s | 2.1 s | 516 MB | 0 |

So "what changed" is rounded up to a shard, which grows with the keys. The limit of 200,000 is what was measured. It counts keys in use, or a cluster that reached it could never get back under it.

Two smaller changes, each by itself:

- An edit of a file of 100,000 lines took 0.89 to 1.25 s to hold, which missed the promised second. Remembering what each line parsed to made it 0.19 to 0.44 s.
- A command waited out its 5 s for a frozen gateway. It now returns once most gateways have the change and are sure which gateways there are: 1.1 s, or 3.1 s just after the freeze.

## A gateway's own file

It takes the file's keys in place of the cluster's, and not as well. With both, a line that 0.4 had shared could be taken out and go on working on that very gateway.
The cost is that `relay keys create` makes a key that such a gateway refuses, so the command says so. Admin keys are the exception, for the operator's routes, or it could take no command by URL.

The new hazard is habit: a line is taken out, and the key still works on other gateways. So the gateway counts the cluster's keys that its file lacks, and names the command. Counting only lines that it had
seen go would be quieter in a cluster that mixes both kinds of gateway. But it would need a memory of the file, which is what was just deleted, and it would miss an edit made while Relay was off.

A line is refused unless it is plain ([S12](bugs/s12-remark-taken-for-a-key.md)). At a start that stops Relay. In a later edit only that line gives no key: keeping the last good text instead would let a typo cancel a removal.

`revoke` takes an id of exactly 16 digits, and never a whole digest. A key from `openssl rand -hex 32` looks just like one, and would have been stored in the clear and left working.

A review found two more ways to go wrong. `revoke -` took piped ids, or the `Bearer` before a key, for keys, and exited 0 while the real ones lived on: it now takes ids, and refuses what is not plain.
And a joiner beyond loopback made the first keys, as in 0.4, which would now have locked every other gateway for good. Only `serve` and `up` make them.

## The migration

It is a pure function of what 0.3 or 0.4 stored, applied to a roster, to each `keys-taken-*.json` and to a worker's sealed copy, whenever one turns up. It keeps those versions' own order, so there is no leader and no "once".

**The obvious way loses keys.** 0.4 could bring a key back, so an old copy may call a live key deleted. Turning each deletion into a revocation lost a live key in 741 of 1,000 drawn states, and in none of
those that 0.4's histories drew, which never gave a gateway a file. So 0.4's generations are kept, and the histories now start from states that 0.4's own code reached, with its own verdict on each key (`tools/old_keys.json.gz`).

**0.3's text needed a second try.** In 0.3 the latest text held. An old image that still runs 0.3 must not replace the keys ([L17](bugs/l17-image-with-the-last-version.md)), so 0.4 marked the text final once the gateways had met.
I kept that mark, and taught the checker to excuse a history in which an earlier text had been marked. One of 10,000 still failed, and showed that the excuse was the bug: a disk with the true last text came back, and lost.
Now every text is kept, and the mark is the time of the upgrade. The latest text from before that time holds. The excuse is gone. This trusts the gateways' clocks, as 0.3 itself did.

The histories also caught a mistake before any test did. With msgspec's `omit_defaults`, equal shards had different hashes, since it omits by identity, and gateways never agreed.

An edit of `api-keys` that was made while Relay was off is reported and not taken. Gateways of 0.4 and 0.5 never count as synced, or as confirming a change, and exchange no keys. So a gateway that is removed
instead of upgraded takes with it any edit that it made after the others had stopped.

Real folders of both versions were made by running them, with a key deleted and another deleted and brought back. They opened whole, also with one gateway on an earlier copy and, for 0.4, the other's roster and keys lost, so that only
the worker knew. A 0.4 cluster with 100,000 keys answered 9 s after its last gateway was started with 0.5.

## What was checked

`tools/histories.py` draws commands, files, kills, partitions, full disks, broken conversations, and old, damaged or empty disks. Two in five histories begin with older folders. By hand they ran with 3,000 pasts, of which 1,292 have a key that came back.
The first 10,000 found the bug above. The next 10,000 found one more: whether a cluster had had a key was read from the keys now known, and a merge of 0.4's records could make it false again. A third 10,000, from seed 40,000, found none.
CI runs 1,000, and catches eight planted bugs. Its disks and calls are a model: the agent's own loops are tested on real processes, in `tests/agent/test_keys.py` and `tests/agent/test_old_disks.py`.

## Trying to break it

Someone who had not written it then ran real processes against it. These held: five rounds of killing three gateways in the middle of commands, with one put back on old keys (150 keys, none wrong); a gateway on loopback without
its roster and keys; a killed agent; 8 methods on 16 spellings of `/admin`; an upgrade one gateway at a time; and going back to 0.4, deleting a key there, and forward again. Five things did not.

- **The store trusted its memory of the disk** ([L25](bugs/l25-confirmed-but-not-on-disk.md)). The histories could not see it, since they damage a disk only while its machine is off.
- **A gateway had one source of keys, its agent, and outlived it** ([S14](bugs/s14-hung-agent-keeps-a-key.md)). Closing the API when the agent is silent was the other way. That turns any pause of the agent into
  an outage, even of a lone gateway, where no revocation can be waiting. Always following a second agent would decode every import twice beside the streams.
- **A list of forbidden first words cannot be complete** ([S15](bugs/s15-key-in-the-second-place.md)). Refusing every short key would be, but it would stop every file with a key like `secret`, which 0.4 allowed. So a title is still a key.
- A majority confirmed a revocation that the only serving gateway ignored ([S16](bugs/s16-revocation-in-an-upgrade.md)).
- The notices misled ([D15](bugs/d15-notices-about-keys.md)).

After those fixes, with three gateways on three cores and 100,000 keys, a change held everywhere in at most 0.61 s by command (16 changes), and 0.08 s over HTTP (40). Revoking 99,000 keys at once took 3.4 s. That was one run.

## What it cost

Those 924 lines went, and about 1,400 came in new files, where the design had guessed 330. The rest is the shards, the plumbing of `/admin` that other commands will share, the notices and the migration.
A cluster that has had a key cannot go back to having none ([S11](bugs/s11-joined-gateway-serves-anyone.md)). A deletion under 0.4 is not a revocation, so a later copy of 0.4's that had brought the key back still outranks it: `revoke` it to be sure.
