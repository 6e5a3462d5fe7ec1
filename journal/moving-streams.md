# Moving streams between coordinators

**A front now moves streams only as fast as the next coordinator takes them, and a stream that was running goes before every new request, if the ring has pages to spare.**
If it has none, the stream [still waits](bugs/h3295-carried-streams-wait-for-pages.md).
Before, a lost coordinator's streams could silence the next one, wait behind a whole queue, or be refused for their tenant's share
([H3020](bugs/h3020-a-lost-coordinator-freezes-the-rest.md), [H3021](bugs/h3021-running-streams-queue-again.md), [H3022](bugs/h3022-a-full-share-fails-running-streams.md)).

## Where the time went

All figures are from five shared cores of a Xeon at 2.8 GHz, which ran the whole cluster and its clients.
The table has py-spy's samples over the 10 s after a pause of 1.5 s, with two gateways and 5,000 queued prompts of 4,000 tokens.
It was taken before this design, but after coordinators had begun to take [eight starts in a pass](fifty-thousand-streams.md). The last column is an independent test of 0.7, which had no such pace.

| process | work | share of samples | 0.7, with 4,500 hollow streams |
|---|---|---|---|
| Coordinator, 0.69 of a core | Hashing prompts, to ask the rings about them | 15% | 8% |
| | Adding up the open inquiries' tokens, again for each | 1% | 20% |
| | Sending those questions | 15% | |
| | Reading frames, grants and shares | 24% | 39% |
| | Reading the rings' packets | 7% | |
| | Placing, ticks and `Standing` | 5% | |
| Front, 0.27 of a core | Writing tokens and keep-alives | 18% | |
| | Polling requests that had no answer yet | 11% | |
| | Encoding starts | 5% | |
| | Its tick, which moves the streams | 5% | |

The rest is the loop, TLS and threads. So a move costs a coordinator about 2 ms at this length, in several steps of like size, and none can be made to vanish.
2,500 moves are 5 s of work. It must be spread out, and not repeated.

## The design

| rule | where |
|---|---|
| A front has at most one *window* of moved streams that a coordinator has not answered with `Taken`: 256 short ones, or 64 of 8,000 tokens. Running streams have a window of their own. | `front/streams/moves.py` |
| A stream stays with a silent coordinator until there is room in the next one's window. So a false alarm moves only a part. | `Front._move` |
| The same window paces a move to another cell. There a running stream looks only at the wait of other running streams. | `Front._move_stuck`, `PoolLoad.gap_s` |
| A stream *was running* if its front says so and its grant is good. It goes first on the link, in the start queue and among the requests that wait for a ring. It needs no free place there, and no new request starts while it waits for the ring's window. | `placement/admission.py` |
| A carried stream counts towards its tenant's share, but is refused only at four times that. Its grammar is not checked again. | `coordinator/authorizer.py` |
| A stream that has gone from one coordinator to the next for `--stall-s`, with no token, ends `stalled`. A stay of a quarter of that counts as waiting its turn, and starts the count again. | `HeldStream.on_moved` |
| A coordinator ends a lost front's streams 64 in a pass. | `Fronts._end_streams` |

A client cannot claim that standing. A `resume` has no grant, and a front calls a stream running only once it has seen a ring give it a token.
A dishonest front can claim it for a request that was accepted, and so pass the queue, within four shares of a tenant whose key it holds.
The start queue takes the front's word, since checking grants is the work that it spreads out.

## What lost

- **Putting carried streams among those that lost their ring.** That path needs to know the ring that had the stream, and a new coordinator does not. It would have sent them all to the first ring. The queues ask the router, which asks the rings.
- **Charging a carried stream its whole prefill.** This was built first. The longest gap of 4,500 hollow streams was 13 s, where it had been 11, since a window held about six. A ring is now given 64 at once, whatever they cost, as it is given 16 long prompts.
- **Offering carried streams one at a time to a ring that seems full,** as new requests are. 3,000 streams of 7,000 tokens then moved at 50 a second, with gaps of over 30 s. Now only a ring's refusal slows them. That gave 13 s with 32 at once, and 11 with 64.
- **Freeing the window at a stream's first token,** which would pace moves by the rings too. Streams that wait for pages or for a loading ring would have filled it, and the rest would have stalled at the front. Not built.
- **A window that the coordinator divides among its fronts.** With 60 front processes each would get a few streams a round trip, though only one or two have any to move. Not built.
- **Heartbeats from inside long work.** They would not help the rings' links or the lease, which wait for the same loop. Each pass is kept short instead.
- **Ending any stream that moves after `--stall-s` with no token.** A request may rightly queue for five minutes, and a rolling restart would have failed it.

**Wrong guess:** that the freeze still showed. The start queue alone had ended it at the sizes that were reported, but left gaps of 11 s, and both other bugs.

## Results

Single runs, on a busy host. No stream was wrong or failed in any. A hollow ring says that it has no page cached, which is the worst case.

| cluster | fault | longest gap before, s | after |
|---|---|---|---|
| Hollow, 3 gateways, 4,500 streams with prompts of 1,000 | A kill | 11 | 6 |
| Hollow, 6 gateways, 4,500 of 200 | A pause of 10 s | | 4 |
| Hollow, 4 gateways, 3,897 of 4,000 | A kill | | 4.3 |
| Hollow, 2 gateways, 2,815 of 2,000 | A pause of 1.5 s | | 4.3 |
| Hollow, 2 gateways, 3,000 of 7,000 | A pause of 10 s | | **11** |
| Real, 20 chats and 5,000 queued prompts of 4,000 | A pause of 1.5 s | 4 | 3 |
| Real, a full ring and 500 tenants | A kill | All 25 that were watched | 2.6 |
| Real, 40 chats of a tenant whose share is full | A lost gateway | In 0.7 all failed | None failed |

The row in bold misses the aim of 10 s. Its one surviving coordinator takes 5 ms for each of 1,500 moves, on a whole core. So the gap is what one coordinator can admit, and a third gateway would halve the work.
In two rows a few percent of the streams were refused or still waiting as the load began, so they have odd counts. Moves between cells were run only in the simulator.

## The scale tool

- `--lose coordinator` kills a coordinator alone, and `--limit-every 10` gives limits to one tenant in ten of a running cluster again. One test has both, with 10,000 tenants. Its bills were exact.
- A loss now waits until half the streams are running, and a stage's until another ring has some. If that never comes, the load runs to its end and is checked, and another follows. So the test demands a bystander again.
- `churn`, with 0.3 of a core for an agent and its accounts together, passed in one run: none of 98 reads of etcd failed, no lease lapsed, and every total was exact.
- Seven gateways with their workers in one process passed alone on five cores, in 65 s. Beside other work they failed ([H3250](bugs/h3250-workers-that-share-a-core-stay-down.md)).
