# Routing: load first, then prefix

**The problem.** With several rings, each gateway must choose one for each request, without talking to the other
gateways. Coding agents send mostly the same prompt again, so a request should go to the ring that has its prefix
cached. But a ring with more than its share of streams slows all of them, and one tenant may send a quarter of all
traffic.

**The choice.** Consider only rings whose load is under 1.1 times the mean. Among those, prefer the one to which this
gateway last sent the longest matching prefix. Failing that, hash the tenant and the prompt's first page. This finds as
much of each prompt cached as hashing by tenant does, with nearly the balance of choosing the least loaded ring.

## Options

`experiments/routing_policies.py` replays a **synthetic** trace: 20,000 turns of conversations from 200 tenants, one of
which sends a quarter of them. There are 8 rings, and 4 gateways whose view of the load is a little stale. It only
counts, so the machine does not matter.

| policy | the busiest ring's load, over the mean | share of prompt tokens found cached |
|---|---|---|
| The least loaded ring | 1.08 | 44% |
| A hash of the tenant | 2.65 | 80% |
| A rendezvous hash of the tenant and the first page, among rings under 1.1 times the mean | 1.19 | 66% |
| **That, and remembering where each longer prefix went** | 1.13 | 80% |

Hashing with bounded load, the third row, was our first idea. It falls short because all of a tenant's conversations
begin with the same page. The large tenant spills over several rings, and a conversation's next turn lands on whichever
of them has room at that moment. Remembering sends it back to the one that has its history.

## Limits

- Each gateway remembers only its own placements, and the trace keeps a conversation on one gateway. Behind a load
  balancer without affinity, expect a figure between the last two rows.
- The bound is passed a little (1.13 against 1.1). Gateways do not see each other's latest placements, and we allow a
  slack of four requests so that nearly idle rings do not give up cache hits for nothing.
- Load is counted in requests, so a long request counts like a short one. The exceptions are that a ring is passed over
  if it is full, or if its queue of prompts would cost a second more than starting afresh elsewhere.
