# Sharing the KV cache between tenants, by preemption

**The problem.** We used to reserve KV cache for each request's whole `max_tokens`. Four tiny requests with a huge limit
could then fill a ring. vLLM instead allocates pages as a sequence grows, and preempts one when they run out. But our KV
cache is on four machines that are a trip apart, and our callers are tenants who must not be able to crowd each other
out.

**The choice.** The first stage alone grants pages, a little ahead of each sequence's text, and sends no row beyond a
grant. Every stage has the same capacity, so the later ones never run out. When the grants do, the newest sequence of
the tenant that holds the most is preempted, and later recomputed, with the same tokens. Later stages need no protocol
for this: to them a preempted sequence simply ends, and its successor is a new one (`ring/scheduling/kv_budget.py`).

## Smaller choices

- **Preempted sequences wait on the first stage.** Handing them back to the gateway needed less code. But the gateway
  would then resend each prompt twice a second, and a gateway refuses new requests while an old one waits.
- **Admission preempts too.** vLLM has no tenants, and lets newcomers wait. Here 200 long prompts from one tenant filled
  the ring, and the other got 429s. A new request now preempts a tenant that would still hold a quarter more pages than
  the newcomer's tenant. Without that margin two equal tenants would take turns at recomputing.
- **A wrong guess: granting every sequence 512 tokens of room ahead, while the cache is under a quarter full.** On a
  small cache the first request's grant alone was more than half, and the third was refused. The grant itself must now
  fit under the quarter.
- **A shared prefix is charged to each sequence.** Stages do not all share the same pages, a replaced one least of all,
  so only a count that ignores sharing is safe on every stage. This wastes room when many agents have one long system
  prompt.

## The rules in 0.7

[The manual](../docs/architecture.md#one-token-round-the-ring) has what a user needs. These are the finer points.

A sequence is granted pages a little ahead of its text, whatever its `max_tokens` (`ring/scheduling/kv_budget.py`). When they run
out, the newest sequence of the tenant that holds the most is *preempted*: it waits, and is recomputed, with the same
tokens (`vllm:num_preemptions`). A new request preempts too, if that tenant holds a quarter more than its own then
would. Otherwise it waits. A request that an empty ring could not hold gets a 400. A shared prefix is counted once
for each sequence, though it is stored once. One tenant's stored pages can evict another's.

A request that has waited 5 s for pages claims them (`ring/scheduling/page_waiters.py`), the oldest first. While it is waiting for other large requests to end,
small ones still pass it. Once only smaller or later ones are in its way, nothing else starts, and after 4 s those are preempted. It then keeps its pages
for at least 8 s from its first token. A tenant that already holds as much as it is waiting for holds up only its own requests.

A prompt that takes over 3 s to prefill lends the pages that it has yet to reach. Much smaller requests of up to 2,048 tokens start in them, and may be preempted when it needs them back.

## Under attack

On the toy, on a busy machine, `python -m tools attack fresh-prompts cache-hog many-streams --seconds 10` has one tenant try three
ways to take the whole cache. Under each, all 20 of another tenant's streams were exact and none was refused. They
waited at most 0.67 s between tokens, and 0.77 s for the first.
