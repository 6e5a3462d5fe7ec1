# The code in the field's words

**The problem.** An engineer who knew vLLM could not search this code. At 9fe4d89 neither "speculative decoding" nor "KV
cache" appeared in it, "head" meant three things, and modules had names such as `occupant` and `switchboard`. The round
that followed removed those, nearly doubled the code, and coined new private words as fast: a *charter*, *holdings*, an
*order* with its *wording*, a planner's *draft*. Comments had shrunk into riddles, such as "Or evening out would send it
streams at once."

**The choice.** Use the field's word wherever it has one, and otherwise name a thing for what it does. Change no
behaviour, and prove that with the simulator. Then have someone who has never seen the code try to extend it, and fix
whatever slows them down. The code became searchable, and easier to extend. **It did not become smaller.**

## What was renamed

| was | is |
|---|---|
| seat, seated | `StageSpec`, assigned |
| the planner's `Draft` and `Evidence` | `Decision` and `Liveness` |
| `Opening`, `given`, `backs` | `SequenceHeader`, `committed_slots`, `parent_offsets` |
| `Gauge`, `Intake`, `Machine`, `Soundness` | `LoadMeter`, `BatchQueue`, `Stage`, `NanGuard` |
| choices, odds, shortlist, lesson | candidates, acceptance, top k, training example |
| racing, silence | hedging, heartbeat |
| `Order`, `Exchange`, `Helpers`, `Outbox` | `ParsedRequest`, `RequestHandler`, `ProcessPool`, `SendBuffer` |
| charter, holdings, narrator, door | cluster spec, model files, status printer, connection |

Older entries in this journal may use the left column. The verifier moved to `speculation/`, the drafters and prompt
lookup got a folder each, and the modelled cost moved to `testbed/`. Twelve small modules were merged into their
neighbours. `make lint` now forbids an import cycle within any package, and found two when it was turned on.

## Options that lost

- **Search and replace.** `draft`, `order` and `given` are also ordinary English, and a plain replacement spoils the
  comments. We renamed Python's name tokens, with a table for each folder. That too went wrong in a few places: a list
  of silent peers became `timers`, and a draft *model* in the planner became a `decision`. Types and tests cannot see
  such mistakes. Only reading found them.
- **Keeping all messages in one module.** The verifier reads windows and writes verdicts, so moving it out of `ring/`
  made a cycle. Giving it copies of those types would have added code. So `Window` and `Verdict` moved too, to
  `speculation/windows.py`, which has turned out to be the best place to start reading.
- **A `Drafter` protocol of seven members.** A drafter that reads only tokens had to write three empty methods. It is
  now a base class with one required method. We also deleted a way for drafters to offer whole chains, which only [one
  experiment](step-timing.md) had ever used.
- **Renaming everything.** *Row*, *window*, *price* and *twin* stay, since the field has no word for them. *Page* stays
  although vLLM says "block", because here a block is already 32 quantized weights.

## How we knew that nothing changed

`python -m tools simulate --seeds 0:40 --digests` prints a checksum of each seed's whole history: every frame, every change in
etcd and every token, with its time. It is the same before and after each commit that changed more than comments, help
texts and a few private names. The first two commits were checked on 20 seeds by a script that hashed every frame and
its time of arrival.

There was one surprise. Field names travel in some frames, and a frame's size sets its arrival time, so renaming `seats`
changes a history. That commit was compared with the two renamed fields pinned to their old names on the wire, and it
raised the protocol's version. One rename did escape: the simulator does not cover joining, and renaming one of the
registrar's routes left an older joiner waiting for ever, as an audit found.

`steady` in virtual time (`python -m tools simulate --workload`) gave identical counts across the two commits that touched the
scheduler most. Across the first, for example, both sides sent 481,417 drafts and accepted 120,924.

## What a newcomer found

An independent reader, who had only the repository, was asked to explain a token's way round the ring, and to add a
drafter and an architecture. They managed all three, and listed twelve obstacles. Three were bugs that no test had
found, because nobody who knew the code would have made the mistake:

| what they did | what happened | now |
|---|---|---|
| Padded their drafts with -1, as vLLM does | A later stage refused the frame | A token outside the vocabulary is never sent |
| Added an option for only some layers | The two-layer model that checks a machine's arithmetic never used it | Such options are moved to its first layer |
| Followed the recipe for a drafter's flag | Nothing, until they had edited three more files | One field and one branch |

We had guessed that the protocol would be the hard part. It was not: they could follow it from the architecture page.
The draft budget was, with twenty constants and a price explained in one sentence. It now has its formula, and a worked
number.

A second reader then tried afresh, with another drafter and another architecture. The drafter took three files and one
try, and Granite twelve files and two. They found no fault in serving. But start-up named the wrong drafter for one who
followed the recipe, nothing said where a drafter finds the earlier tokens or what a kernel may not do, and five
statements disagreed with the code. Those are mended, the first by a third line in the recipe. They too found the
protocol an afternoon's read, and the draft budget more than that. We have named its factors since, but no third reader
has tried it. Some names that they could not guess remain, such as `haste`, `heat` and `RingStatus.closed`.

## Lines

| package | 9fe4d89 | 4a1c3e7 | now |
|---|---:|---:|---:|
| `ring/` | 2,953 | 2,828 | 2,559 |
| `speculation/` | 2,540 | 2,986 | 3,844 |
| `backend/` |  | 5,565 | 6,058 |
| `model/` | 2,702 | 1,650 | 1,614 |
| `transport/` | 560 | 2,496 | 2,535 |
| `control/` | 1,716 | 2,879 | 3,103 |
| `worker/` | 991 | 1,520 | 1,595 |
| `gateway/` | 2,479 | 7,022 | 7,190 |
| `agent/` |  | 2,186 | 2,222 |
| `cli/` | 1,096 | 1,346 | 1,361 |
| `testbed/` | 5,506 | 6,509 | 6,839 |
| the rest | 198 | 666 | 711 |
| **all** | **20,741** | **37,653** | **39,631** |

These are all lines of Python under `src/relay/`, as `git ls-files 'src/relay/ring/*.py' | xargs cat | wc -l` counts
them. At 9fe4d89, `control/`, `speculation/` and `transport/` were called `cluster/`, `guess/` and `link/`, and `model/`
held the backend.

The last column includes everyone's features since 4a1c3e7. The work of this entry added about 450 lines, nearly all of
them comments. We had expected to delete far more. But `vulture` found one function that only a test calls, and a search
for repeated code found nothing worth sharing. The size is in features: five API dialects, joining, a datagram transport
and our own kernels. Making it smaller means dropping some of those.

What a reader must get through is much less than the whole. The protocol and its scheduler are twelve files and about
2,000 lines: `windows.py`, `verifier.py`, and `ring/` without its budgets, meters and checks. The token budget and the
draft tree are 1,250 more.
