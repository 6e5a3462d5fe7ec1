# Workers do not talk to etcd

*Workers no longer call etcd at all, and the guard is gone: see [the link is the lease](link-is-the-lease.md).*

**The problem.** Any node's certificate could rewrite all of etcd. From an idle spare, one write of a bad plan put every
worker in a crash loop. A worker should be able to harm no more than its own ring.

**The choice.** No node's certificate opens etcd at all. Calls go to a *registrar*, the HTTPS server on each gateway's
machine. Its *guard* checks each call against the caller's certificate, and passes it to the member of etcd on the same
machine. A worker may read Relay's records, hold its own leases, and write its own record. We tried etcd's own access
control first, and under it a worker could still stop the whole cluster with one call.

```
                                 a gateway's machine
worker ── its certificate ──> [ registrar ─> guard ─> etcd, on loopback ] <── Raft ──> the other gateways' members
```

## etcd's own roles

`experiments/etcd_roles.py` gives a worker a user whose role can write one key, on the etcd 3.5.1 that installs with
pip.

| the worker tries to | etcd's roles | the guard |
|---|---|---|
| write its own record, with only its certificate | refused: the JSON gateway wants a password too | allowed |
| write a plan, or revoke another node's lease | refused | refused |
| write its own record, saying that it is a gateway | **allowed** | refused |
| keep a dead node's lease alive, so that the node seems alive | **allowed** | refused |
| take a lease of a year | **allowed** | it gets 5 s |
| compact the history that the others' watches need | **allowed** | refused |
| raise the no-space alarm | **allowed, and then even root's writes fail** | refused |

A later etcd may close some of these, but it cannot close the third row, because roles see keys and not values. It would
also need a password for each machine beside its certificate, and an operator who brings an etcd would have to let us
manage its users. Kubernetes came to the same shape: only the API server talks to etcd, and it confines each node.

## What the guard is

`agent/etcd/guard.py` is one function with no I/O. It knows the six calls that Relay makes, and refuses all others.

- **It sends what it parsed, not what it received.** Go's JSON reader and ours need not agree about `requestPut` beside
  `request_put`, or about a key given twice. Unknown fields are errors, and the request is encoded again.
- **A lease's id says whose it is.** Every call goes to all gateways at once, so a table of leases would have to be
  shared. Instead the guard chooses the id, and its upper half is a keyed hash of the caller's name.
- **Registrars and etcd have a second certificate authority,** which signs nothing that a worker holds. With one
  authority, a worker could have answered as a registrar and collected tokens, or dialled etcd's peer port as a member.

Nodes kept their etcd client unchanged, since a registrar speaks etcd's JSON. It only had to learn that its list of
endpoints can change. etcd's client port now listens on loopback alone.

## What it costs, and does not do

Each call takes one more hop, on the gateway's machine, through Python. We did not time it. It is off the token's path.

`relay up` has no registrars: its nodes reach etcd directly, as before. They are one user's processes, and the
authority's key is in the folder beside them, so a guard would protect nothing there. But it also means that the fault
runs, which use `relay up`, do not pass through the guard. Only `tests/agent/`, `experiments/gateway_faults.py` and [the
run on separate machines](joining.md) do.
