# Accounts have a process of their own

**A gateway's agent reads no row of usage.** A child, `relay accounts`, keeps the copies and the spare, and adds up totals.
It costs each gateway one more Python process.

## The problem

The agent's loop carries etcd's heartbeats. Threads that copied and added up usage shared its GIL. [Pacing them](usage-on-three-gateways.md) kept the loop alive, but put sleeps inside
the SQL layer, and `python -m tools scale churn` still passed only one run of three.

## The options

| | why not |
|---|---|
| A port of its own, so that pages never pass the agent | Every firewall would need another port. Passing bytes on costs only their encryption. |
| A pool of processes for the blocking calls | Each call would need a message of its own, and the agent would still decode pages and subtotals. |
| HTTP over a Unix socket | It needs a name on a disk that may be full, and a state folder's path may be too long for one. |
| **One socket for each call, passed over a pair that outlives the child** | Chosen. Hanging up cancels a call, a dead child fails it, and calls wait in the kernel while a child starts. |

The child calls other gateways itself. The agent tells it the roster and who answers, whenever that changes and before any call.

## Pages of changed rows

We did not make pages carry only the open rows that changed. A page goes every 2 s, and nearly every open request has had tokens since, so little would be left out.
