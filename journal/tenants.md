# Weights and limits

**A tenant's settings lie in the keys' shards. Its weight counts in the queue, in a ring's places and pages, and squared in the draft budget. One gateway arbitrates all limits.**
Weights of 4 and 1 share a full ring at 3.6 to 4.4. Speed is harder to sell: a weight of 4 buys 1.3 times, which only just meets the aim, and misses it for some sets of requests.

Before this, `priority` and `service_tier` did nothing. Five paying streams fell from 50 tokens a second to 16 beside 200 free ones, whatever they asked for.

## Where the settings live

The roster is hashed, sealed and sent whole, which 10,000 tenants would make slow. The keyring already had shards, gossip, workers' sealed copies and a feed to the core.
So a shard gained one field. Unlike a key, a setting changes, so each has a stamp. One stamp for a whole tenant would lose a confirmed change to another of its settings.

## A full ring

`python -m experiments.tenants shares`: output tokens of weight 4 over weight 1, in 70 s, one run each.

| the ring is full of | the fair queue and the KV budget alone | with places by weight |
|---|---|---|
| prompts | 4.38 | not run again |
| pages | 3.59 | not run again |
| running streams | **1.52** | 3.98 |

I had guessed that the fair queue was enough. But "no tenant takes more places than are left" gave both tenants the same number of streams, whoever's turn it was.
A tenant's places now count over its weight. A weight under 1 counts as 1 there, or a light tenant could not use an idle ring.

Decode rows stay in order of arrival. Weighting them would give 4 to 1 among running streams too, but only by making the light ones slower than speculation off, which is the floor.

## Speed

A draft's gain is multiplied by a power of its stream's weight over the mean. That counts only against the load's part of the price, and a stream that is catching up is never marked down.
Tuned in virtual time on a generated `steady`, with 200 other streams. Each cell is the heavy tenant's median over the others', and then what the others keep.

| | 20 heavy streams | 50 |
|---|---|---|
| no weights | 1.02 | 0.95 |
| power 1 | 1.17; 0.97 | 1.12; 0.94 |
| power 1, against the queues' part of the price too | 1.21; 0.97 | 1.12; 0.94 |
| power 1.5, likewise | 1.26; 0.96 | 1.19; 0.91 |
| power 2, likewise | 1.33; 0.93 | 1.24; 0.87 |
| **power 2** | 1.33; 0.93 | 1.25; 0.87 |
| power 3, against the queues too | 1.41; 0.86 | 1.34; 0.82 |

Power 1 maximises weighted tokens, and I expected it to do. But the heavy streams top out near 20.5 tokens a second, from 17.0: the drafter has no more right guesses to sell.
Past a power of 2, the ratio grows only because the others slow down. Discounting the queues gained nothing there, and would delay prompts.

[The guide](corner-cases.md#weights) has the figures on the benchmark's own `steady`, which was not tuned on. The aim was 1.3 while the others keep 0.9. It is met with 5 and 20 heavy streams.
With 10 and 50 the ratio is 1.24, since those requests are 5% harder than the rest; with 50 and 100 the others keep 0.897 and 0.877. Against the same requests unweighted, the gain is 1.28 to 1.31 throughout.
At a weight of 1,000 the others keep 0.70 to 0.86, and the slowest 1% still have 1.5 times the speed of speculation off.

## Limits across gateways

Only the last of these was built. The others fail on paper.

| option | why not |
|---|---|
| Each gateway gets a share | A client that stays on one of three gets a third, and one stream cannot be split. |
| Cores gossip their use | A burst through three gateways is let in three times before any has heard. |
| Claim at most gateways, and read the others' claims | Simultaneous bursts all see each other, and all refuse. |
| etcd | A request would wait for a quorum, and serving must outlive etcd. |
| **One arbiter, with no state to keep** | It costs a tenant with a limit a round trip at each end. While it is lost, each core allows the whole limit. |

The trip at the end is so that a client with one stream can start its next at once, on any gateway.

A bucket that holds a minute's tokens lets through twice the limit in the first minute, so ours holds ten seconds'. Reserving all of `max_tokens` would let a chat with no limit on output
take the whole bucket, and reserving none would let any burst in. So 512 are reserved. With 18 greedy clients each, at 12,000 tokens a minute (`python -m experiments.tenants limits`):

| prompt, output | first minute | second | third |
|---|---|---|---|
| 20, 20 | 1.05 | 1.05 | 1.05 |
| 1,000, 20 | 1.10 | 1.10 | 1.02 |
| 20, 400 | 1.05 | 1.03 | 1.03 |
| 20, 1,500 | 1.05 | 1.00 | 1.00 |

No limit can hold to 1.3 in each minute if one request is a large part of it, since none is cut. A front's word that a stream is carried is taken on trust: a signed pass from the first core could be replayed.
