# One command a machine

**The problem.** Setting up a ring of four machines took about 35 operations on 8 hosts: certificates to copy, three
members of etcd, the whole model on every machine, and the same flags everywhere.

**The choice.** It now takes `relay serve` on one machine, and `relay join TOKEN` on each of the others. We took the
shape from k3s: an agent on each machine, a token that pins the cluster's certificate authority, and private keys that
never leave their machine. Each joiner fetches only its own layers. On four fresh machines, of which only the first had
the model, **the first token came 60 s after the first command.** Most of that was a person carrying the token across,
and kernels compiling.

What is our own is below, and in the entries on [embedding etcd](embedded-etcd.md) and [guarding it](guarding-etcd.md).

## A joiner's copy of the model is a sparse file

A worker should fetch only its layers, but it learns which only when the planner assigns it a stage, and that may
change.

| option | outcome |
|---|---|
| The gateway cuts a small checkpoint for each range | A writer for each file format, and a second download whenever a range shifts by one layer. |
| Tensors by name, into a cache of our own | Every reader of checkpoints would need a second way to open one. |
| **The same files, at their true sizes, with holes** | They open as any checkpoint does. Only reading a tensor has to ask for it first. |

The first machine cuts its files into pieces of at most 4 MB that never cross a tensor's edge, and publishes their
SHA-256. A joiner keeps no record of what it has: **a piece is there if its checksum says so.** That one rule resumes a
broken transfer, mends a damaged disk, and checks a copy given with `--model`. It costs hashing what is already there at
each start, which is quick: making all the checksums of a 4.9 GB file took 1.1 s on four cores, from the page cache. A
piece is written only after it has been checked, so a bad transfer changes nothing.

A worker must prove that it has the cluster's model before it has any of it. So the tensors' digests come from the
cluster, and each tensor is checked against its digest as it is loaded. The planner also needs each worker's speed in
advance, so a worker times itself on random weights of the same shape.

## Tokens are signed, not stored

k3s and kubeadm store each token. Ours carries its own expiry and role, under a MAC that every gateway can check. So
`relay token` works with etcd down, and a token made on one gateway is good on all at once. Only revocations are stored.

By default a token admits only workers. That includes the one that `relay serve` prints, since that line gets pasted
into chats. `relay remove` does not revoke the token that admitted the machine, because one token admits many; it prints
the command that does.

To renew its certificate, a machine proves that it holds its key, and need not show a valid certificate. Otherwise a
machine that was switched off for a month would need a new token. Python lets a live TLS context take a new certificate,
so nothing restarts. The tests' certificates last 45 s.

Before it admits a machine, the gateway calls it back. A machine behind a firewall would otherwise be given a stage and
break its ring, with the error on somebody else's screen.

## On separate machines

Eight virtual machines of four cores (AMD EPYC), in four sites with
[`harbourline`](README.md#the-setup-behind-the-figures)'s round trips and 1,500-byte packets. Their traffic goes through
tunnels that use their own cores. The wheel was installed with no pins. **Each row is one run**, and the times are those
that the commands print, or for gaps and first tokens those of a small client. Six streams at once were compared with
`relay reference`, and every run's were equal.

| SmolLM2 135M, 98 MB | |
|---|---|
| `serve` to the first token, with the three joins begun 21 s later | **60 s**; 40 s from the joins |
| of that, starting a worker, which compiles its kernels | 24 to 30 s |
| what each joiner holds | 23, 23 and 35 MB |
| a spare joins, and a stage loses power under the streams | longest gap 1.6 s |
| that machine is started again with the same command | it is a spare, under its old name |
| two `join --gateway` at once, to serving | 23 and 25 s |
| the first machine is destroyed; a new one joins through the others, as a gateway | serving 24 s after its command |
| in a second cluster, the first machine is destroyed under streams on another gateway | longest gap 6.9 s |

That last gap includes fetching: the first machine's city had no spare, so nobody held its layers. We had meant to
measure it in the first cluster, but its streams were repeats, and drafting from their tenant's history finished them
before the fault came.

| an 8B Llama with random weights, 4.9 GB, in three sites, with the kernels' caches deleted | |
|---|---|
| `serve` to the first token, with the joins begun 16 s later | **118 s**; 102 s from the joins |
| starting a worker | 49 to 60 s |
| fetching 1.2 to 1.4 GB each, all three at once from one machine | 8 s in its city; 21 and 27 s at 100 and 120 ms |

We do not know why a worker took twice as long to start here: on our own machine this model adds only 5 s. The kernels
have since been made to compile side by side. Two stages also fell silent for about a second as they loaded their
largest tensors, and were suspected of being dead. Zeroing such a buffer held the GIL, which is the likely cause and has
since been removed.

## The rules in 0.7

[The manual](../docs/deploy.md) has what a user needs. These are the finer points.

### Folders, sites and addresses

`serve` has a default folder, and so a cluster, for each `--port`: to move a cluster to another port, name its folder with `--state-dir`.
Without that flag it founds no new cluster while one with API keys lies stopped there.

- `--site NAME` says where a machine is, and a spare in the same site is preferred. `--sites A,B,C,D` on `serve` fixes
  the ring's order; a joiner that names no site takes the emptiest of those.
- Without `--sites`, rings are as short as the machines allow, and inside one city where it can hold the model. A ring moves, with no failed request, when free machines would save 8% and 5 ms of its trip.
  Another ring forms once as many machines as there are cities would be left as spares; `relay status` says how many it waits for.
  Those may all be in one city. A stage has a [partner](partners.md#the-rules-in-07) only if a spare is in its own city, so give such a ring's city a spare for each stage.
- To scale in, stop a ring's machines and `relay remove` them. If no spares can take their place and the rest cannot hold the model, the ring is retired.
- `--advertise HOST` is for a machine that others reach by another address than the one it finds. A worker's may be `HOST:PORT`, for a forwarded port.
  `--node-port` moves the four ports. A gateway that the cluster cannot call back is refused, and so is a worker that gave `--advertise`. The only gateway does not start
  while its control server's port is taken, since the other machines look for it there.
- IPv6 works as IPv4 does. A machine that advertises an IPv6 address, or a name that has one, takes callers of both kinds.
- Clone a machine's disk before it joins, or give the clone an empty `--state-dir`. Otherwise the two share one name, only the later is used, and both terminals say so.

- Logs are set aside at 16 MB, and may be moved or deleted at any time. On a full disk lines are lost, and nodes go on.
  A machine also restarts on a full disk. One that has moved, has other settings or has an expired certificate must write, and says so.
  Its member of etcd, and a front's copy of a new model, are then kept in `/dev/shm`. So give a container `--shm-size=256m`, or they wait for room.

`relay token`, `relay remove` and `relay keys` read `RELAY_STATE_DIR` too. On a joiner, `RELAY_MODEL` is its `--model`, a local copy.
`RELAY_API_KEY` is only for clients and for `relay keys --url`: a server's own file of keys is `RELAY_API_KEYS`.

### Tokens and removals

A token names the gateways that there were when it was made, so if those are gone, make another; or make it with
`--via HOST:PORT`, which adds a control server's address that will last, such as a name in DNS. It holds a hash of the
cluster's certificate authority, so a joiner will not send it to an impostor. The joiner's key is made on its own
machine and stays there. Certificates last 30 days and are renewed after 10, without a restart. A machine that was off
for longer gets a new one by proving that it still has its key. `relay join` takes the token out of its command line as
it starts; to keep it out of your shell's history and `sudo`'s command line too, put it in `RELAY_TOKEN`.

Both return once most gateways have the change on disk. Drains, changes of model, and removals of a running gateway take turns by a lock in etcd,
so two at once end as they would one after the other. Without etcd they are refused. Keys, tokens, `relay remove --force` and the removal of any other machine need no etcd,
so remove a gateway that does not answer only if it is gone for good. Two things a removal cannot do:

### Catching up

Any disk may be an old copy, which lacks a key, a revocation or a removal. So after a start, a gateway serves no client,
gives no machine the model, admits nobody and runs no member of etcd until both of these hold. Its terminal says what it awaits,
and if it has keys its API's port stays closed.

- **It has the word of every gateway that it knows of,** from that gateway or from one that has had it since its own start.
  So one gateway that kept running is enough. After all have restarted it takes all, or `relay remove` of those that are gone.
- **It has listened for the other machines,** for 1.5 s, or for 5 s if one on its roster is silent. Every worker keeps an encrypted
  copy of the roster and the keys, and shows it to each gateway, and a token names the gateways of its time. A gateway that so learns of
  another is behind again, and answers 503, until it has that one's word too.

A gateway whose rings need other machines, whose disk names no other gateway, and which has keys or a new address, listens until some
machine calls or joins. That goes by what the cluster serves, and a second ring counts only if another machine has joined. The only gateway admits no newcomer until one of its workers has called, or all are removed. All this holds with an etcd of your own too.

A gateway cannot learn what no machine within its reach knows. One that keeps running while it is cut off from every machine
that knows of a change goes on without it. So does one on an old disk, if every such machine is off, and is either a worker or
unknown to that disk. Each takes the change as soon as it meets one, and never undoes it elsewhere.

`relay up` runs these same agents on one machine, as one user, so every node has the authority's key beside it.

### When a gateway is lost or restored

| lost | do | what happens |
|---|---|---|
| A worker's machine | Nothing, if there is a spare | The spare takes its stage, and streams go on |
| Power, anywhere or everywhere | The same commands | Each machine rejoins under its old name, and needs no valid token. Without `--advertise`, a gateway waits for its last address, for 30 s if it has another. If every gateway restarted, they [wait for each other](../docs/operate.md#catching-up). |
| Every gateway's address | The same commands, with a new token from the machine of `serve`, once it has started, or from any gateway if that is gone | They meet where the token says |
| A gateway's disk, or it has an old copy | The same command for an old copy. For an empty disk, `relay join --gateway` with a new token from another gateway. | Its member of etcd has no vote until it has caught up. A newcomer at the same address takes the old name's place; at another, `relay remove` that name. If the old disk returns there while another gateway runs, it takes its place back; otherwise `relay remove` the newcomer. |
| One of three gateways, for good | `relay remove NODE`, and join another | Until then the other two admit machines and mend rings. Use `relay token` on one of them. |
| etcd's quorum, though most gateways are up | Nothing | After 15 s they start etcd afresh, or 8 s later if one is away, and write the plans back. Streams notice nothing. |
| `serve`'s machine, for good, with other gateways left | `relay remove` it. `relay model` and `relay config` work on any gateway. | The model is under `files/` in that folder. Copy it out first: Relay deletes there what it no longer serves. |
| Most gateways, for good | `relay remove` each, from one that is left. Three or more may need `--force`, since [usage](../docs/tenants.md#copies) may be lost with them. | Rings keep serving, but cannot be mended until etcd has started afresh, 15 s later |
| The only gateway, with its disk | `relay serve` again, and join with new state folders | A new cluster |

[A run on eight separate machines](#on-separate-machines) tried the first, second and fourth. A
gateway that has restarted helps to admit machines only once it has heard from all the others, or they have been
removed. With two gateways, admitting a machine or mending a ring needs both. Have one, or three. A gateway that serves but cannot admit
still renews certificates, once they have 15 days left.

A model that was chosen since the backup is read again from where it was given. If its template, tokenizer or config has been edited there, a worker hands back the one that was served.
If its weights have changed, choose it again with `relay model replace`.
An only gateway that so has no model left does not start, and says what to do.

## What tests in network namespaces found

- With one port blocked by a firewall, the error message named the address of the stage that was not heard. But the
  blocked port was on the machine that could not hear. It can be either, so it now names both.
- With most gateways down, `/health` said that the stages were loading, which was only the explanation of last resort.
  Now workers say when they are loading, and a gateway knows when it has lost etcd.
- Serving another model from the same state folder worked, but only after each node had been refused twice for differing
  from its own old records. A changed model or setting now starts etcd afresh.
