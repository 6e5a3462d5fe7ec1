# One store of pages: the disk, the spare and the twin

**The choice.** Behind each stage's prefix cache there is one store (`store/`). It writes committed pages to the stage's
disk, a file for each, and sends them to the twin or spare that would take over. A stream whose pages are on disk waits
outside the queue while every stage loads its own at once. Eight agents on a 30B now stall for 4.5 s when a stage
loses power, and 26 s when its worker restarts, where both took 300 ([the figures](#the-rules-in-07)).

**The problem.** On a 30B's shape, eight agents with 12,000 tokens each stalled for 300 s when one worker restarted,
because its stage computed 96,000 rows again. A restarted cluster forgot every conversation. Twins already copied
pages, but for a second machine at every stage, and whether or not a page was worth it.

## Why nothing needs to be consistent

A page's key is a hash of its tenant and of all the text up to it, and its bits depend on nothing else. So a copy can be
missing, but never stale. There is no log, no version and no repair. Keys have no salt, and the planner gives
the same machines the same split, so a restarted cluster asks for the same names.

One hash of the key and its scope (the fingerprint, the backend's source, the layers and the page's size) gives both a
file's name and its AES-GCM key. That one check covers a torn write, a flipped bit, a renamed file, another model and
another tenant. It also means that a stolen disk tells nothing to someone who cannot guess the text.

| ms a page, on four virtual machines | write, 24 KB | read | write, 450 KB | read |
|---|---|---|---|---|
| **A file each, read by eight threads** | 0.08 to 0.10 | 0.23 to 0.64 | 0.22 to 0.62 | 0.56 to 1.42 |
| by one thread | | 0.15 to 0.25 | | 0.80 to 1.31 |
| A row in SQLite, with a SHA-256 | 0.21 to 0.43 | 0.05 to 0.07 | 2.5 to 4.1 | 0.86 to 1.73 |

That is `python -m experiments.page_store disk FOLDER`, with reads from a cold disk. SQLite reads small pages faster, but
those are the ones not worth keeping. One unsynced write to it could also spoil every page. We guessed that eight
threads would read several times faster than one. On these disks they gain a quarter at best, and lose on small pages.
They stay so that no read waits behind a write.

## How the first stage knows what the others can load

It does not. It learns only that they are still loading.

| design | a turn after a restart, in virtual time |
|---|---|
| No store | 9.23 s |
| Each stage loads when the sequence's first window reaches it | 5.07 s |
| **The first stage sends the keys round (`Fetch`), and all load at once** | **1.57 s** |
| Warm, in all three | 0.25 s |

That is `python -m experiments.page_store protocol`, in which a stage computes the prompt in 8 s and loads it in 1.

A stage that is loading lists the sequence in its `Load`, which rides on every batch. The first stage queues the sequence
once a batch comes back with no such mention. That is a state and not an event, so a lost message costs nothing. Whatever
a stage still lacks then is an ordinary gap, and the stages before it recall their saved outputs. The second design
remains as the fallback, for when only a later stage has lost its memory. A warm hit never waits for any of it.

Two more were thought through and not built. Asking every stage before every request, as a cache directory would, costs
each warm hit a trip. Holding a sequence's windows at the loading stage needs a second queue there, with its own fences
and bounds, where dropping them needs neither.

## When a page is worth keeping

`store/outlets.py` gives each way out a cost, which is compared with the time that the stage takes to compute a page.

| a stage's page | to compute | bytes | disk | spare | twin |
|---|---|---|---|---|---|
| The toy, at its modelled cost | 0.64 ms | 24 KB | from 3,750 tokens | no | in idle time |
| SmolLM2, on 8 cores | 1 ms | 110 KB | from 2,400 tokens | no | in idle time |
| The 30B | 30 to 65 ms | 470 KB | yes | yes | always |

The plan was one rule for all three. It would have stopped the toy's twins from copying, and their failover within a
second rests on that. So a twin also gets cheap pages, but only out of capacity that nothing else wants.

The disk has a second condition, on the whole text. A load costs its stream a trip, so a text that a stage computes in
under 50 ms would be written and never read. We began with that as the bound, and 38% of `steady`'s pages were written. Seven
pairs of runs on 8 cores could not tell the cost from noise. Four pairs on 32 quiet cores could: 13.21, 13.39, 13.49 and 13.38 tokens
a second, against 13.84, 13.76, 13.79 and 13.88 with `--kv-disk-gb 0`. So a text is now written only if it takes 150 ms, about a trip.
Each stage judged that for itself at first, and an audit found a short first stage keeping none of the texts that the others kept. All now go by the slowest.

## Traps

- **A long load would evict its own beginning.** Imported pages are idle, and idle pages go first once the cache is 45%
  resident. A loading sequence pins them, and is counted against the capacity like any other.
- **A chain is written head first, so plain LRU deletes its head first,** which makes the rest useless. A sequence that
  ends touches its files from the last to the first.
- **After a miss, the files beyond it are never read,** so each restart would find one more of a power cut's torn files.
  A page that was computed is therefore written even if the index has it.
- **A recurrent layer needs a snapshot at the very page where the hit ends.** So the backend says how far a hit could
  reach (`Layers.reachable`), and a load that meets a bad file plans again.
- **A burst of 4 MiB a step** suited the toy's 15 ms. A 30B's step can take a second and make 7 MB, so the allowance now
  follows the step's length.

## The restart that found nothing

The first restart on real machines took 39.6 s for a turn that takes 5.5 s warm. The files were all there, but two machines
had each other's layers. Melbourne and Brisbane had come back half a minute after the rest. By then the planner had given
Brisbane's stage to a machine in Perth, though the ring was broken anyway, and so Brisbane got the only stage left. The
simulator had restarted every worker at the same instant, and missed it.

Now a stage is not given away unless that makes the ring whole. Stages whose own cities and machines are back choose
first. And while a ring's machines are returning, a late one has 5 s before a stranger takes its stage
(`control/planner/repair.py`).

The next restart took 10.7 s, and showed a second way to the same fault. A repair also hands on the stages of machines
that have no lease, and so gave Melbourne's to the spare. The ring happened to go home before the turn came. That is
mended too, but shown only in the simulator.

A power cut of six machines, gateways included, found a third. Three of four stages went to machines without their pages,
though two of their owners were back within 3 s. Both rules above asked who was *known* to be down, and a gateway that has
just started knows that of nobody: it gives each worker 1.5 s to answer, and etcd renews the dead machines' leases when it
restarts. So the first machine to return got its stage at once. That used up the only sign that the ring was restarting,
and what followed was treated as one failover after another. Now a worker that a gateway has never heard may be gone, and the
wait covers every machine that may be gone, whether or not it is yet taken for dead. We did not make a new planner wait for a
fixed time, since that would also delay the repair of a single stage. With the real machines' times the simulator too
gave a stage away too soon, and no longer does (`test_a_planner_that_has_just_started_waits_for_late_machines`).

In the simulator, losing one to three stages or a city takes just as long to mend as before. One case is slower: several stages
are lost and one's worker is back in half a second, before the first repair. That is a restart, so the others now get their 5 s
(6.2 to 6.5 s in all, from 1.5 to 4.0). The same power cut made one gateway fetch most of the model again, so pieces are now synced.

## The second restart that found nothing

After a power cut of every machine, an audit's two agents had 0 and 304 tokens cached, of 4,724 and 3,416. We blamed the files, which
were not synced. Its record shows three causes, and that was perhaps the least.

1. **The audit damaged a tenth of all files just as those two turns were placed,** and a hit ends at its first bad page. That
   predicts about 150 tokens. Using the sound pages beyond a hole would need a page table with gaps, and cannot work for recurrent
   layers. It is not built: a power cut tears a text's end, not its middle.
2. **The ring came back on other machines.** Earlier faults had moved three of its stages, and the restart sent them home.
3. **A power cut emptied every file that the kernel had not written back.** Now each update writes its files, syncs them and their folder, and
   only then answers. That happens on the disk's threads, and meanwhile new pages wait in the cache, as they do for any slow disk.
   One `syncfs` would be cheaper, but would also flush whatever every other program has written.

The same audit found a turn cold after the first stage had failed over to a spare in its own city. A spare was offered only the pages
of open streams, and an agent between turns has none. In the simulator that lost the text whenever the spare was named after the turn
(8.4 s, against 0.33). A new partner is now also offered the last 64 long texts to have ended.

## How long to wait for a disk

A load that falls behind computing is given up. The slack for that was 2 s, afresh for every text, so a steadily slow disk cost each
of them 2 s. Now the slack is one balance, which pages that arrive pay into and waiting draws on, with a floor of 0.1 s. A slow
disk costs 2 s once, and then each text the trip that asks for it: 5.36 s against 5.19 cold, in virtual time.

That failed its own test, whose limit was the cold time, and at first we raised the limit. That was wrong: half a second went on a
window that the slow stage could only answer with a gap. A stage now reports a load that fell short, and the first stage starts from
there. It takes 4.83 s, and the limit is back.

A review found that one hiccup could turn a sound disk off for good, if it took over 0.1 s to answer at all: every load was given up
before its first page could pay in. Reads that end late, but soon enough to have paid, now restore the balance.

| not built | why |
|---|---|
| Backing off for a while | A disk that had recovered would cost a whole text its 30 s. |
| Probing it in the background | The probe's file would come from the kernel's cache, and always look quick. |
| Computing while loading, as Cake does | It alone would delay nobody. But each page would be held twice, and recalled rows cross every link. |

Two things were hiding behind those 2 s. The deadline was checked straight after a step, with the disk's answers still unread, so a
long step could be blamed on the disk. And taking pages in holds the stage's thread, for 1.3 to 1.9 ms a page on a machine that has
just started, nearly all that a load takes. While reads kept ending, a step could wait for half a second or more. Now steps and
loads take turns, with 32 MiB a turn.

## Half of a restart was spent waiting for the gateway

With its worker killed and no spare, a stage stalled eight agents for 28.3 and 32.1 s, against a bound of 30. We guessed at the disk, or at
the new turns of 32 MiB. A log of the loads showed each taking 0.4 to 1.5 s, and then a second with nothing to load. The gateway charges a lost
stream as if it had to be computed, which fills a ring's window. So it placed the next only when the last had its token.

| streams resumed at a time | with pages on disk | from one stream to the next | with no pages | over the stage's 197 s of work |
|---|---|---|---|---|
| one (`05ed902`) | 28.3, 32.1 s | 2.4, 2.6 s | 258 s | 1.31 |
| **two** (`e9da9af`) | 26.0 s | 1.5 s | 245 s | 1.24 |

Sixteen, as new prompts get, was not tried. A stage loads one text at a time anyway, and streams that are not yet placed can still
go to another ring. The first stream now waits 16 s, where it waited 11 and 14, so the margin is thin. Most of that is the worker's start.

## The rules in 0.7

[The manual](../docs/operate.md#stored-pages) has what a user needs. These are the finer points.

A long context is computed once. Each stage writes its committed pages to the folder `kv-cache` in its state folder, and
so does its partner. A stream whose pages have left
memory waits while every stage loads its own, and other streams go on meanwhile. That covers a restarted worker, a
restarted cluster, and a conversation that was evicted. Recurrent states and sliding windows are stored too.

| | |
|---|---|
| What is kept | The disk gets texts that take the slowest stage over 150 ms. The partner's memory gets every page. |
| How fast | Even a full ring gives the disk up to 32 MiB a second, and the link 64. One with time to spare adds up to 128. A spare gives its disk a twentieth of a core. |
| How much | `--kv-disk-gb` on each machine, 20 by default; `relay up` divides it among its workers. The least recently used go first. 2 GiB of the disk, or a tenth if that is less, is left free. `--kv-disk-gb 0` writes none, and deletes those that are there. |
| How long | 24 hours from a page's last use, or from its copying to a new spare within five minutes of that. Only a running worker deletes them. You may delete the folder at any time. |
| Who can read them | Relay's user, and only by knowing the tenant and the text, from which each file's key is derived. A spare sees its stage's pages as the stage does. |
| A damaged or torn file | Fails its check, and is deleted. The text is computed again from there. So is one stored by other layers, other weights or another version of the backend. |
| A slow or full disk | No step waits for it. A load is given up once it falls behind computing, at the dearest stage's pace and in the time that other streams leave: after 2 s the first time, and then after 0.1 s and a trip, which the other stages' pages usually win back. Pages that find no room are not stored. |

A worker that has just started reads its pages at once, without waiting to list them. Accepted drafts are stored within 256 tokens of their
commit and the drafts then in flight, or when their stream ends.
Files are synced as they are written, so a power cut loses only those under way. A new partner is
offered the open streams' pages, and those of the last 64 long texts that are still in memory. Watch
`relay:stage_stored_bytes` and `relay:stage_loading_requests`.

These are from four virtual machines of 8 cores and a spare, with `harbourline`'s delays, 0.1% loss and 1,500-byte packets,
between `e7a0684` and `e9da9af`. The model has Qwen3-30B-A3B's shape, prompts have 12,000 tokens, and speculation is off. Each is one run.

| | `0eb620f` | now | bound |
|---|---|---|---|
| Eight agents' longest stall, when Perth's machine falls silent and loses power | 300 s | 4.5 s | 20 s |
| when its worker is killed | 310 s | 3.7 s | 30 s |
| and there is no spare, so that it restarts | | 26.0 s; the first is back in 16 | 30 s |
| and it has no pages either | | 245 s; the first is back in 39 | 256 s, which is 1.3 times its work |
| A next turn's first token, after every machine was killed and its disk's cache dropped | as a cold prompt | 7.3 s, where warm is 4.8 | 5 s more than warm |
| after 570 of its 808 pages had left memory | as a cold prompt | 6.1 s, where warm is 5.1 | likewise |

No stream failed, and no other stage was replaced. The stage's own work, 197 s, was timed in an earlier run on the same machine.
[The benchmarks](../docs/performance.md#agents-prompts) say which outputs were checked. After a real power cut, all 7,831 of a stage's files had their full size.
A restarted ring comes back warm, after failovers too.
With several rings, a turn [goes to the one that has its pages](../docs/architecture.md#choosing-a-ring).
Once one of a ring's machines is back, a late one is waited for, for 5 s from when the ring could do without it,
unless its stage's spare is there with the pages.

Storing costs a warm turn nothing that shows. Four turns took 21.1 and 20.7 s to their first tokens, between 23.9 and 21.3 with `--kv-disk-gb 0`.
`steady`'s texts are too short to be stored. Storing them cost it 3%.

```sh
python -m experiments.large_models.agents crowd URL --fault COMMAND --record out.jsonl
python -m experiments.large_models.agents turn URL --between COMMAND --record out.jsonl
python -m experiments.large_models.agents turn URL --turns 4
relay bench --speculation adaptive --kv-disk-gb 0    # and without that flag
```

## What is left

- Twice, a sound first stage was replaced as its ring started. Once it fell silent for a second, about when its layers had
  loaded. Once it reported a neighbour that had just returned, and seems to have been taken for deaf.
  The first is mended: `test_a_first_stage_that_its_first_load_silences_keeps_its_place`. The second is [H733](bugs/h733-true-report-counted-as-deafness.md).
- A text whose sequence never ended, because its worker died, is still deleted head first.
- Loading is bound by the first touch of fresh memory: 1.3 ms a page and more, against 0.5 in memory that the machine had used before.
- One bad page ends a hit, though those beyond it may be sound.
- A spare covers one stage, and only in its own site. Pages are never fetched from a peer on demand.
- Every recurrent snapshot is written, though a next turn needs only the last few. They are the first to be deleted.
- The disk is shared by recency, so one tenant can push out another's pages.
- A page keeps the drafter's memory of its rows. After a change of drafter, old pages give worse drafts.
