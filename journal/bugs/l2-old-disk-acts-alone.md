# L2: An early copy of `serve`'s disk acted alone

State: mended. One rule says when a gateway is level, and the API, the registrar and etcd's member all wait for it.

## How it showed

On a disk from before the other gateways joined, `serve` admitted a revoked token, handed over the authority's key, and confirmed
revocations that no other gateway heard of. The only gateway forgot a removal, and could neither renew nor remove later machines.
A gateway that had missed a removal gave the removed machine the model.

## Cause

A roster that named no other gateway counted as caught up. Only `/enrol` waited at all, and the API waited for any one gateway.

## Fix

`cluster/catching_up.py` is the rule. Having heard a gateway is passed on from memory to memory, and never saved. Besides:

- Workers keep the roster, sealed with the authority's secret, and show it to each gateway (`agent/roster/witness.py`).
- A token names the gateways of its time, under its signature. A certificate, even an expired one, proves its holder's admission.
- `relay remove` and `relay token --revoke` count a majority of the gateways that the replies name, not that their own disk does.
- Gateways also call a silent one at each address that it has had, since its old disk may be back at any of them.
- The only gateway admits no newcomer until one of its workers has called, since an admission cannot be taken back.
- The only gateway starts etcd afresh when it learns that its disk lacked a removal.

The four cases that `docs/deploy.md` admitted are gone. What remains needs every machine that knows to be out of reach:

- An old disk whose witnesses are off, and unknown to it, sees exactly what a sound disk sees. No rule can tell the two apart.
- A silent worker is waited for only 5 s, or losing any spare would stop the next restart.
- A running gateway cannot tell being cut off from the others' loss, after which it must serve, and help a neighbour to restart.

## Test

`tests/agent/test_old_disks.py`, with real machines, and the seeded histories of `test_histories.py`.

## Cost

After every gateway has restarted, none serves until all are back or the missing are removed. A majority used to be enough. If
the only gateway restarts after all its workers are lost, they must be removed before others can join. A
restart with no gateway left running takes 1.5 s of listening, or 5 s if a machine is silent. Each worker makes two more small calls a
second. Tokens are longer by their gateways' names. The protocol is 9: `/witness` and `/access` are new, and gossip has changed.

## Attempts to break it

- **Tokens of 0.3 were refused** as "not a whole Relay token", so after an upgrade no joined machine started. A token without
  names is written as it was again (`tests/control/test_token.py`).
- With all gateways restarted and one gone, and then two, `relay remove` opened those that were left.
- The only gateway, restarted with its only worker's disk emptied, admitted that worker once its old name was removed. But only
  the joiner was told why it waited. The gateway's terminal now says so too.
- A majority of gateways and all workers would not be enough: a majority confirms a change before any worker has it, and one of
  that majority may be the old disk. So the wait for all stays.
- Two tests started a joiner while the gateway was still starting, and it could take the gateway's port. They now wait.
