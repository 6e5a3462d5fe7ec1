# Routing: load first, then prefix

*The choice.* Route by load first, and then to where the prefix went before.

## The problem

Agents send mostly the same prompt again, so a request should go where its prefix is cached. But rows are
scarce, so a ring with more than its share slows everyone on it, and one tenant may send a quarter of all
traffic. Gateways must manage this without talking to each other.

## Options

`experiments/routing_policies.py` replays a **synthetic** trace: 20,000 turns of conversations from 200 tenants,
one of which sends a quarter, over 8 rings and 4 gateways whose news is a little stale. It counts, and times
nothing, so the machine does not matter.

| policy | busiest ring, over the mean | prompt found cached |
|---|---|---|
| least loaded | 1.08 | 44% |
| hash of the tenant | 2.65 | 80% |
| rendezvous hash of tenant and first page, among rings under 1.1 times the mean | 1.19 | 66% |
| **that, and remembering where each longer prefix went** | 1.13 | 80% |

Bounded hashing alone was the first idea. It falls short because all of a tenant's conversations share their first
page. The large tenant spills over several rings, and a conversation's next turn lands on whichever has room at
that moment. Remembering sends it back to its own.

## Limits

- Memory is each gateway's own, and the trace keeps a conversation on one gateway. Behind a balancer without
  affinity, expect a figure between the last two rows.
- The bound is passed a little (1.13 against 1.1), because gateways do not see each other's latest placements,
  and because of a slack of four requests that keeps idle rings from trading cache hits for nothing.
- Load is counted in requests. A ring that is full, or whose waiting prompts would cost a second more than starting
  afresh elsewhere, is passed over; beyond that, a long request counts like a short one.
