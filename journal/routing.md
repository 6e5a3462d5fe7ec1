# Routing: load first, then prefix

**The problem.** With several rings, each gateway must choose one for each request, without talking to the other
gateways. Coding agents send mostly the same prompt again, so a request should go to the ring that has its prefix
cached. But a ring with more than its share of streams slows all of them, and one tenant may send a quarter of all
traffic.

**The choice.** Consider only rings whose load is under 1.1 times the mean. Among those, prefer the one to which this
gateway last sent the longest matching prefix. Failing that, hash the tenant and the prompt's first page. This finds as
much of each prompt cached as hashing by tenant does, with nearly the balance of choosing the least loaded ring.
[Later](#agents-on-34-rings) the bound became 1.05, and load came to count long contexts.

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

- Each gateway remembers only its own placements, and the trace keeps a conversation on one gateway. About a long prompt
  that is new to it, a gateway now [asks the rings](bugs/t17-homes-are-forgotten.md). The trace leaves that out.
- The bound is passed a little (1.13 against 1.1). Gateways do not see each other's latest placements, and we allow a
  slack of four requests so that nearly idle rings do not give up cache hits for nothing.
- A ring is also passed over if it is full, or if its queue of prompts would cost a second more than starting afresh
  elsewhere.

## Agents, on 34 rings

Counting requests was not enough for [the mix of the large run](../docs/scale.md), in which a tenth of the requests come
from agents with 6,000-token prompts. All of the large tenant's agents hash to one ring, which took them until it had
1.1 times the mean *number* of streams. On four real rings those agents ran at 7.7 tokens a second, against 9.5 on a
ring with its fair share, and they were most of the slowest 1%.

`python -m experiments.scale.routing` replays that mix on 34 rings with 16 gateways. An even share is 300 streams, 30
agents and 26,000 pages of the KV cache's 75,000.

| policy | the fullest ring's streams | agents | pages | agents' prefixes found cached |
|---|---|---|---|---|
| As above | 337 | 133 | 62,000 | 90% |
| Count 2,048 tokens of context as one more stream, and spread a popular prefix | 339 | 48 | 31,500 | 91% |
| That, and long prompts avoid rings with more than their share of context | 339 | 43 | 29,800 | 89% |
| **That, with both bounds at 1.05** | 330 | 40 | 28,800 | 88% |
| That, without spreading popular prefixes | 341 | 41 | 29,300 | 83% |

A prefix is *popular* if it keeps being the longest match of this gateway's requests. It is then worth one miss on every
ring, and its requests go to the least loaded, where they fill the gaps that hashing leaves. A conversation is never
popular, because each turn matches further than the last. One ring alone finds 93% cached. On the first table's trace
this router gives 1.08 and 80%.
