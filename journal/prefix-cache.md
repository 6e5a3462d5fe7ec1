# A prefix cache spread over four machines

**The problem.** A coding agent sends mostly the same prompt again and again. Prefilling 4,000 tokens takes 160 ms on
every stage, and 2 MB on every link. Prefix caching is the usual cure, but here each of four stages has a cache of its
own, and they evict and fail independently. Asking them all what they hold would itself cost a trip.

**The choice.** The first stage assumes that the others hold whatever it holds, and sends only the rows that follow. A
stage that lacks the prefix reports a *gap*, just as it does for [a lost
window](window-protocol.md#noticing-a-lost-window), and the first stage goes back. A repeated prompt of 4,000 tokens
then gets its first token in one trip: 174 to 179 ms over 15 tries, against 479 to 486 ms cold and 480 to 488 ms for
another tenant (`python -m experiments.repeated_prompt`, on a machine at a load of 23).

## Keys

A page of KV cache is 16 rows. As in vLLM, its key hashes every token up to its end; it also hashes the tenant, so that
one tenant cannot time another's prompts. Only the first stage computes keys, and only for committed rows. They travel
with the rows. So a key means the same on every stage, and still does after a failover. That matters, because a page
mistaken for another would give wrong tokens with no error.

## Who knows what is cached?

We weighed four designs, and built only the last.

| option | cost |
|---|---|
| The first stage decides every stage's evictions | After one lost message its picture is wrong. It also cannot describe a mirror that lags behind. |
| Ask round the ring first | An extra trip before every first token: 2 trips, where the target is 1.3. |
| Send all the rows, and let each stage skip what it has | No agreement is needed, but 2 MB cross each hop: 16 ms at 1 Gbit/s, and half a second at 32 Mbit/s. |
| **Assume that the others hold what the first stage holds** | One trip on a hit. On a miss, the stage says how much it has, and the first stage resends from there. |

The last needs no new kind of message. After a miss it behaves like the third: each page keeps its rows' outputs, so a
stage that does hold the resent rows [passes those on](kv-recovery.md) without running its layers.

The starting design ignored the prefix cache when resending, for fear of missing again and again. That cannot happen.
Each gap names a smaller offset than the last, and a stage pins a sequence's pages once it has seen the sequence.

## Eviction

The least recently used pages go first, and within one prefix the deepest. At first a cache had 75,000 pages at most, and unused ones were evicted once it was 45%
full, to keep a worker of the toy under 1.5 GB. That kept five agents of 100,000 tokens, on any machine. Now a cache takes what its machines hold, and unused pages may fill it.

Workers that share a machine each plan for all of it. Dividing `--memory-gb` among those of `relay up` would refuse models that run today, since spares share their stages' mapped weights. So `relay up` bounds only
the caches, and every worker stops growing for unused pages once under 15% of the machine is available. The cost is that a long run of the toy can take 3 GB a worker, where there is that much to spare.

## What draft trees cost it

A page can be cached only when its rows sit at their true positions. After a second-choice draft is accepted, rows sit
further along than that until the next reject [compacts them](draft-trees.md). A long run without a reject is therefore
not cached in the meantime. That slows its recovery after a failure, and changes no token.
