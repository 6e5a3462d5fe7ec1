# Several models at one front, and cells

**A conversation hashes to a cell, and only streams with little to lose give way to load. Which gateways hold a cell is recorded, not hashed. A front loads a model
in the parent of its helpers, and its event loop gets plain data.** [Cells](../docs/architecture.md#cells) says how it behaves.

## The problem

With hollow workers, one flat cluster gave first tokens after 9.5 s at 85 rings, and did not form at 340, since every gateway links to every worker and plans for all.
A pool bounds that. But a front knew one model, loaded before it forked, and one list of cores.

## Loading a model while serving

`python -m experiments.cells.loading`, with SmolLM2's 49,152 tokens, three runs of each:

| loaded in | takes, s | the loop's worst lag, ms |
|---|---|---|
| a thread | 1.1 | 147 to 163 |
| **the helpers' parent** | 1.1 to 1.2 | **5 to 9** |

The loop used the tokenizer in one place only, to decode an echo that had been cut, and a helper now does that. All else that it needs is `ModelFacts`.
The cost: each of a front's processes loads a later model for itself, with its own cache of tokenized turns. Models that it starts with are still shared, and that memory is not freed if they are replaced.
One parent for all the processes would fix the first, and would be one more thing whose death stops them all. It was not built.

The loop parses no body, yet the body names the model, and so the helpers that must parse it. The loop guesses by a regular expression. The helper checks, and answers with the true name
if the guess was wrong, as for `"metadata": {"model": ...}` or any `resume` with a fingerprint. With one model neither happens.

Specs were first to be grouped by the front's own fingerprint, so that streams could pass to a replacement with other `--stages`. That lacks the arithmetic.
So each spec settles its fingerprint from its own first core, and two share streams only if the whole fingerprints are equal and they share a name.

Fronts also imported Numba, by way of the datagrams' parity and two constants of the KV budget. Without it, the imports and the toy's tokenizer take 1.3 s of a core and 116 MB, against 2.4 s and 246, in one run of each.

## Choosing a cell

`python -m experiments.cells.choosing`: 21 fronts' real state machines, over 7 cells of 24 rings that only count their 12,800 streams. Half of the conversations have 400 tokens, and half 2,000.
Each entry is the busiest cell's load for each ring over the mean; and the share of long conversations whose second turn left its cache.

| | all is well | a fifth share one long opening | one cell loses half its rings |
|---|---|---|---|
| the hash alone | 1.01; 0% | 2.21; 0% | 1.88; 0% |
| all pass a crowded cell | 1.01; 0% | 1.16; 22% | 1.13; 6% |
| short prompts do | 1.01; 0% | 1.79; 0% | 1.14; 0% |
| **short or popular ones do** | 1.01; 0% | 1.16; 0% | 1.14; 0% |

The second row is bounded-load hashing, and repeats [the mistake that the router made between rings](routing.md). If every conversation is long, nothing balances until a cell has a queue.
The hash's weights are the roster's counts of machines, and not the rings that serve, since fronts would see those change at different moments. Hashing a tenant to a few cells first
was not built: it needs each tenant's size, which no front knows.

Streams from a lost cell are not paced. We expected to need that, but each core already admits prefills by a window. With seven cells the others keep 0.93 to 0.95 of their speed for 2 s.
**With two they keep 0.54,** since the load doubles at once. Pacing would trade that for longer gaps than the 1.5 s that the moved streams saw. Both are in virtual time.

An idle front links to one cell of each model, and a busy one to all. Linking to each cell on demand lost on paper, since a front then has no mean to judge crowding by.
Slower heartbeats would still grow with the cells.

## Sharing out the gateways

`python -m experiments.cells.gateways`: 45 gateways at 8 sites and 15 cells, 60 times. A move restarts a core's links and watches, and carries its streams elsewhere.

| | most cells on one gateway | moves when one comes or goes: mean; most |
|---|---|---|
| each cell's three by rendezvous hash | 5 | 0.9; 3 |
| sorted, and dealt in turn | 1 | 27.9; 44 |
| rendezvous with a bound | 1 | 6.7; 18 |
| **recorded in the roster, and amended** | 1 | 0.5; 1 |

The plan was a function of the list of gateways, with stand-ins chosen by each gateway's own view of who was silent. No hash that we tried was both even and still.
A record also means that fronts and cores agree on the stand-ins.

## Growing

Splitting a full cell in half would restart 50 workers and break most of its rings. Opening an empty cell would strand its first joiners. So machines overfill the last cell until
there are enough for three rings, and only those 12 move. Ids are numbered, so two gateways that found a cell at once found the same one.

## What went wrong

- **Founding cells only from workers that were up failed.** It could then move whole rings, and no dead machines. But a crowd is admitted long before its workers start. 152 hollow machines on three cores
  all came to one pool, too few were ever up at once, and after six minutes there was no second cell. Now the gateway that admits them founds it too, from those that it admitted in the last 30 s.
- **A new cell began with every gateway,** as an unrecorded pool does, and evening out then moved 28 of 45. It now begins with none.
- **Draining a gateway sent its streams to other cells,** away from their pages, since a cell was judged by the core in use. It is now judged by its fittest.
- **`/health` failed for one cell's sake.** A front now asks the others.

## The rules in 0.7

[The manual](../docs/architecture.md#cells) has what a user needs. These are the finer points.

There is nothing to set. Join machines as usual, and have three gateways for every 100 workers. `relay status --json` gives each worker's `pool`; cells' ids are like `5a97b780` and `5a97b780.1`.

### Machines

- A cell's quota is the machines for 24 rings, and one ring's worth of spares: 100, with four stages. With `--sites`, it has a quota at each of those sites, and machines elsewhere take the places that those leave empty.
- A joiner goes to the smallest cell. Machines beyond the quotas serve where they are, until they are enough for three rings, by the same rule. They then found the next cell, and their workers restart.
- A pool that is already too large keeps 24 rings running, and the rest of its machines found cells.
- `--rings` counts all the cells' rings. Up to 35 stay in one pool.
- A cell that `relay remove` leaves too small for a ring is given up. Remove machines that are gone for good: until then they count towards their cell's quota, and its share of conversations.

### Gateways

Each gateway's coordinator holds one cell, and the cells share them evenly, across sites. A cell has at least two, so with too few gateways, some hold several.
One that is silent for 10 s leaves its cell, which gets another if it now has too few. One that is drained stops counting within a minute. Both need etcd.

A worker talks only to its own cell's coordinators. It is registered while one of them has heard it in the last 5 s, and [holds no lease in etcd](link-is-the-lease.md).
They ping it once a second, and four times while anything is late. In a pool of up to 64 workers, any stream quickens the pings too.
In a larger one, a first stage that serves several gateways sends later tokens up to 0.1 s late, so that they share packets.

### Which cell serves a request

A conversation, by its tenant and its [opening](../docs/architecture.md#choosing-a-ring), hashes to an order of the cells, weighted by their machines. It runs in the first that it has no reason to pass:

| a cell | is passed by | and its waiting streams leave |
|---|---|---|
| with no gateway or no ring | all | at once if its gateways' links close; otherwise after 2 s and the price of their prefill |
| that refuses a request, or whose KV cache is too small | that request | at once |
| with a queue of over 1 s | those whose prefill costs less than the rest of the wait | after 2 s and the price of their prefill, 80 a second from each front process |
| with over a tenth more streams for each ring than the mean, and four more | prompts under 1,024 tokens, and openings that three of a front process's streams share | never |

The price of a prefill is five times its duration. A stream goes on exactly, and leaves only for a cell that has room. It tries three cells at most between two tokens.

When one cell is lost, this is what the others' median stream keeps of its speed. It is **in virtual time, with one ring in each cell**: `python -m experiments.cells.loss 7 76 400`.

| cells | streams in each | prompt tokens | for 2 s | for the next 4 s |
|---|---|---|---|---|
| 7 | 76 | 400 | 0.95 | 1.03 |
| 7 | 20 | 2,000 | 0.93 | 1.00 |
| 2 | 76 | 400 | 0.54 | 0.97 |

### Limits

- A front that has had no stream for 30 s keeps links to only one cell of each model. Its next request may wait 0.1 s and a handshake, or 2 s if its cell has been lost.
- A command that gives no key on a gateway's own machine runs only in that gateway's cell.

## What is left

- A replacement serves from one ring until the old cells close. Each old cell's machines then go to a cell of their own. That has been tested on the catalog alone.
- Each cell convicts a harmful job by itself, so one may kill stages in three.
- Machines at sites that `--sites` does not name never found a cell. It is open, as [H547](bugs/h547-unnamed-sites-found-no-cell.md).
