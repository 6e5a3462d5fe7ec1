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

## What tests in network namespaces found

- With one port blocked by a firewall, the error message named the address of the stage that was not heard. But the
  blocked port was on the machine that could not hear. It can be either, so it now names both.
- With most gateways down, `/health` said that the stages were loading, which was only the explanation of last resort.
  Now workers say when they are loading, and a gateway knows when it has lost etcd.
- Serving another model from the same state folder worked, but only after each node had been refused twice for differing
  from its own old records. A changed model or setting now starts etcd afresh.
