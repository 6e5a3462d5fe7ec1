# H329: an overload of the gateways' agents fed itself

State: mended

## How it showed

With 700 [hollow workers](../hollow-workers.md) on a full host, losing a gateway made leases lapse for minutes, and 3,479 of 12,800 streams were cut.

`python -m tools scale squeeze` shows it on three cores. Six gateways nearly fill two, 48 hollow workers have the third, and busy loops starve the gateways for 20 s. Each run then watches for 90 s.

| | whole again after, s | leases lapsed |
|---|---|---|
| `df50ad1e`, with today's `tools/scale/` | 78, never, never | 137, 118, 160 |
| now | 16, 26, 31 | 30, 6, 28 |

No stream was wrong or cut. With seven gateways, which fill their two cores when idle, one run took 52 s. **700 workers have not been run again.**

## Cause

There were two loops. These counts are of seven gateways.

**Handshakes.** In the collapse, registrars took 175 connections a second, where they had taken one or two. Only a fifth ever carried a call: the rest waited their turn for longer than their callers did, and were then served all the same.
Every late or cancelled call closed its connection, and a node walked through all the gateways during an election.

**Retries.** With that mended, one run took 57 s. While etcd had no leader, nodes made nearly four times their usual calls, and the agents that refused them also carry etcd's own traffic.
Renewals went singly to followers, which opened connections to the leader for them.

## Fix

- A call that is given up runs on, and leaves its connection for the next. The kernel tells a dead machine from a slow one.
- A port drops a caller that has hung up, finishes the handshakes that it has begun, and serves last those who have waited too long.
- A node leaves at most one refusing gateway in 10 s.
- Once its renewals have failed for 3 s, a node sends nothing else, and a refusal sends it to no second gateway.
- Renewals that cannot go to the leader go in eight batches. A member that is not running is dialled twice a second. A worker looks once for a neighbour that is not registered.

Only the two groups were measured, and no change alone.

## Test

`tests/control/test_etcd_in_trouble.py`, two tests in `tests/transport/test_door.py` and one in `tests/agent/test_tunnel.py`. The eight batches and the single look have none of their own.

etcd 3.5.1 can revoke a live lease. `tests/simulator/test_revoked_leases.py` shows that this moves no stage, for which nothing had to change.

## Cost

After etcd has been down for over 3 s, a repair waits up to 1.25 s more, for a renewal. Idle connections are kept for 60 s, and not 9. A watch behind a proxy that swallows traffic is restarted after 10 s, and not 3.
