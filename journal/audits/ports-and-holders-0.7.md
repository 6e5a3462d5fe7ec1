# The accept queue, SQLite's log and three lost holders, from outside

The accept queue cut no stream and kept no descriptor, and SQLite's log shrinks once its reader ends. One forced removal let the last copies of some usage be removed unwarned ([L1500](../bugs/l1500-one-force-removed-three-holders.md), mended).

By someone who wrote none of that code, on real programs with the toy model, at `3cb5cece`, on three or four cores of a Xeon (Ice Lake, 2.8 GHz). All callers had one address.

## The accept queue

A gateway, a second worker and a front, with HTTPS. Twelve clients streamed throughout. Each reply was compared with the same cluster's at rest, and none of about 1,200 streams was wrong or cut.

| tried | verdict |
|---|---|
| 600, and then 900, new clients at once | All served |
| The front, an agent and a worker, each paused for 3 s, and the first two for 30 s, as 200 clients came | All served. A machine that began to join meanwhile was in within a second of the agent's return. |
| The only worker of a stage paused for 20 s | New requests got 503, and were served 0.1 s after it |
| 600 connections at each node's port and 2,500 at the API: closed, reset, silent, or silent after some or all of a hello | `relay token` and a new client worked each time. Descriptors kept to their bounds, and all came back. |

Three limits showed:

- **Past 2,048 handshakes, an honest caller from the busiest address can be dropped.** Four were, before their requests, in 30 bursts of 2,500. Behind a proxy that passes TLS on, all have one address.
- **Memory is not given back after such bursts.** In 18 of them the front grew from 124 to 630 MB, the agent by 150, and a worker by 64, more slowly towards the end.
  That fits a buffer of 256 KB for each place. A bare port with 100 places levelled off 23 MB higher, and kept no object of a closed connection.
- **The proxy of etcd's tunnel kept all 600 silent connections** until they closed. It has no `Door`, and listens only on loopback.

## Usage

Five gateways in three sites, each with a client. It ran before L1500's fix and after.

| tried | verdict |
|---|---|
| A reader holds one log for 20 s. The log was padded past its bound, to 69 MB. | Totals stayed exact. The gateway's own writes added 0.4 MB a second, which nothing bounds. Within 3 s of the reader's end the log was under 2 MB. |
| All three holders of one gateway's usage lose power | `--strict` exited 1 and named the three. On their return all five gave the exact total. |
| They are removed, the first by force | Broken (L1500). Now each takes `--force`. |
| A gateway with a full disk is removed | Refused. The reason was cut JSON, and is now a sentence. |

## Changed tests

- `test_door.py` (`65c77a97`) is as strict as before. It caught each of five planted faults: oldest first, closed connections kept, handshakes dropped first, the late kept, and hang-ups unseen.
- `a26fc671` only adds cases and an assertion. The one check that its new cases skip is of the workload.
- `c08147a0` decodes the same rows, and asserts the same.

## Kept

By reading, `Roster.longest_context` and the placer's `_most_slots_ever` still decide one thing: the room of a stream with tokens that a front sends to a cell whose cache it does not yet know, while it knows another's.
That `Start` says 0 slots (`_start_for` in `front/streams/dispatcher.py`). They could go once that case is settled.
