# Routing by cost

**Conclusion.** A gateway prices a request on every ring, in seconds, and takes the cheapest. It remembers nothing, and asks the four rings that a conversation hashes to what they hold.
With real processes, later turns compute 1.07 rows for each new token, where they computed 4.73, and streams are no slower. [The rules](#the-rules-in-07) and the commands are below.

**The problem.** [The first router](#before-load-first-then-prefix) dropped every ring that was 5% over the mean load before it looked at the prefix. A context of 100,000 tokens counts as 49 streams, so one agent too many
excluded a ring. With four rings, 15 of 80 later turns left their pages, and one waited 52 s. Its table of prefixes held 256 such conversations, and each turn sent 143 KB of keys to every ring.

## How to find a conversation

| option | why not |
|---|---|
| A table in each gateway | Another gateway, or a restart, has none. |
| Hash the tenant and the first page | All agents with one system prompt hash alike. |
| Hash the prefix at each power of two | The hash changes as a conversation grows, so about 18 rings must be asked. |
| A directory, kept by the ring that a prefix hashes to | It is lost with that ring, moves when rings come, and can be wrong. |
| Hash the messages before the first reply | Questions about one long document scatter, and each ring reads it. |
| **Both hashes in turn, and go on down the order if much is missing** | Chosen. The others were weighed on paper only. |

A lookup has about 55 keys, closest together at the prompt's end: 1 KB for 100,000 tokens. It cannot tell whether a windowed or hybrid model still has the attachments that a hit needs, which costs only a worse choice.

## Results

Four rings of four stages, two gateways, and 16 conversations of 25,000 tokens on the toy, whose real attention sets the pace. Even loads are one ring with four of them. Each row is one run.

| | rows for each new token | turns that left their pages | first token, median and longest | tokens/s | under even loads |
|---|---|---|---|---|---|
| Load first | 4.73 | 15 of 80 | 4.1, 52.4 s | 3.3 | 3.5 |
| By cost, seed 0 | 1.07 | 0 | 3.3, 8.3 s | 4.0 | 3.8 |
| By cost, seed 1 | 1.07 | 0 | 2.8, 7.7 s | 4.2 | 4.5 |

These runs were made before the fair queue and the far rings' surcharge. They were ended before their answers had been checked, since the reference then read each turn from its start.

A later run checked its answers, and all 16 were exact: `--conversations 4 --turns 4 --stages 2`, with the whole cluster and other work on three cores. **But 2 of its 12 later turns left their pages.**
With no other work on those cores, one still did, and again all 16 were exact.
[T45](bugs/t45-turns-left-their-pages.md) has the causes. With its last two fixed, the same run on three cores gave 1.06 rows for each new token, and no turn left.
With all four, and twice the conversations (`--conversations 8 --seed 1`), it gave 1.07, and none of 24 left. Neither run checked its answers.

## Wrong guesses

- **The measured trip is no measure of speed.** It is near zero on an idle ring of one stage, and swings with each prefill. A conversation left its pages for a ring that had just come. Rings now report a lone row's trip,
  and speeds within 1.3 of the median count as equal.
- **A first turn must stay near.** A cold prompt is looked for on every ring, and at first any of them could then take it. On 34 rings 99.2% of later turns' input was still cached, but the median turn had to ask all of them: 34.5 KB.
  A far ring's prefill now counts 8 times where a near one's counts 5. With 200 conversations the median turn then sent 4.1 KB, and 99.2% was cached after every gateway's restart too.
  The run of 1,000 was not repeated, and was ended after ten later turns each.

The weights were set by reasoning, and were not swept. The mix of short requests below was not replayed under this router.

## The rules in 0.7

[The manual](../docs/architecture.md#choosing-a-ring) has what a user needs. These are the finer points.

### Which ring

A gateway prices a request on each ring, in seconds, and takes the cheapest (`placement/router.py`):

| | |
|---|---|
| Prefill | Of what the ring lacks. It counts five times, since it slows every stream there. |
| Queue | The other prompts that are waiting there. |
| Answer | At the speed that the ring's trip, its cost for a row, its streams and their contexts allow. So a slow ring gets fewer streams, and none while fast ones are idle. |
| Pages | A wait, if its KV cache is full. |

So a conversation moves only if that is quicker, and a popular prefix spreads as its rings fill. If its own ring cannot start a turn yet and another can, the turn waits for as long as its
pages would save, but only for part of `--max-queue-s`.

### Finding the pages

A gateway remembers no conversation, so all choose alike, and a restart loses nothing. A prompt hashes to an order of the rings, by its tenant and its first page, and by its *opening*:
a chat's messages before the first reply, or another prompt's first 256 tokens. The first four rings are asked how much of it they have, in memory or on disk, with about 1 KB each.

- A prompt is asked about if it has 32 tokens. A chat's first turn needs 512, or must take longer than a trip to compute. That costs a round trip. A silent ring is awaited for as long as the missing tokens would take, from 0.25 to 3 s.
  If what may be a later turn is then found nowhere, silent rings and those under repair get five times that long, up to 10 s.
- More rings are asked, three times as many in each round, if most have the opening, or if 256 tokens are missing for each ring asked (64, for a chat's later turn whose opening none has). That finds a conversation after rings have been added, or after a failover moved it.
  A shorter one may then be computed again.

### How much a ring keeps

Its KV cache is as large as its smallest stage's memory allows, or `--kv-cache-tokens` if that is less. Ended conversations fill it, and the least recently used go first. They take more than 256 MB only while
15% of the machine's memory, and of the container's, is available. They do not give it back, so set `--memory-gb` or `--kv-cache-tokens` if a worker should leave more. What leaves memory comes back from [the disk](page-store.md#the-rules-in-07).

All the workers of `relay up` are on one machine. Together their caches get a fifth of its memory, and each at least 1.2 million tokens if that fits in the whole.

### Figures

| `python -m experiments.conversations.` | | |
|---|---|---|
| `real` | Four rings, two gateways, 16 conversations of 25,000 tokens from uneven tenants; 22 cores of an EPYC | Later turns compute 1.07 rows for each new token. The median stream has 0.93 to 1.05 of its speed under even loads (`--even`). |
| `virtual` | 1,000 conversations of 100,000 tokens on 34 hollow rings, in virtual time | 99.2% of later turns' input is cached. No turn sends other rings more than 37 KB. |
| `gateway_cost TEMPLATE` | 800 new tokens on 100,000, in 200 messages under GLM-4.6's template; three cores of a busy machine | 68 to 80 ms of the gateway's processor time a turn, and up to 174 beside two loaded clusters. The target is 50. |

## Before: load first, then prefix

Its two scripts are in `744b338`.

**The problem.** With several rings, each gateway must choose one for each request, without talking to the other
gateways. Coding agents send mostly the same prompt again, so a request should go to the ring that has its prefix
cached. But a ring with more than its share of streams slows all of them, and one tenant may send a quarter of all
traffic.

**The choice.** Consider only rings whose load is under 1.1 times the mean. Among those, prefer the one to which this
gateway last sent the longest matching prefix. Failing that, hash the tenant and the prompt's first page. This finds as
much of each prompt cached as hashing by tenant does, with nearly the balance of choosing the least loaded ring.
[Later](#agents-on-34-rings) the bound became 1.05, and load came to count long contexts.

### Options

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

### Limits

- Each gateway remembers only its own placements, and the trace keeps a conversation on one gateway. About a long prompt
  that is new to it, a gateway now [asks the rings](bugs/t17-homes-are-forgotten.md). The trace leaves that out.
- The bound is passed a little (1.13 against 1.1). Gateways do not see each other's latest placements, and we allow a
  slack of four requests so that nearly idle rings do not give up cache hits for nothing.
- A ring is also passed over if it is full, or if its queue of prompts would cost a second more than starting afresh
  elsewhere.

### Agents, on 34 rings

Counting requests was not enough for [the mix of the large run](ten-thousand-streams.md), in which a tenth of the requests come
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
