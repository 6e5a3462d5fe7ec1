# One store of pages: the disk, the spare and the twin

**The choice.** Behind each stage's prefix cache there is one store (`store/`). It writes committed pages to the stage's
disk, a file for each, and sends them to the twin or spare that would take over. A stream whose pages are on disk waits
outside the queue while every stage loads its own at once. Eight agents on a 30B now stall for 4.2 s when a stage
loses power, and 21 s when its worker restarts, where both took 300 ([the figures](../docs/failover.md#stored-pages)).

**The problem.** On a 30B's shape, eight agents with 12,000 tokens each stalled for 300 s when one worker restarted,
because its stage computed 96,000 rows again. A restarted cluster forgot every conversation. Twins already copied
pages, but for a second machine at every stage, and whether or not a page was worth it.

## Why nothing needs to be consistent

A page's key is a hash of its tenant and of all the text up to it, and its bits depend on nothing else. So a copy can be
missing, but never stale. There is no log, no sync, no version and no repair. Keys have no salt, and the planner gives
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
those are the ones not worth keeping. It also must sync, or one power cut could spoil every page. We guessed that eight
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
| The toy, at its modelled cost | 0.64 ms | 24 KB | from 1,250 tokens | no | in idle time |
| SmolLM2, on 8 cores | 1 ms | 110 KB | from 800 tokens | no | in idle time |
| The 30B | 30 to 65 ms | 470 KB | yes | yes | always |

The plan was one rule for all three. It would have stopped the toy's twins from copying, and their failover within a
second rests on that. So a twin also gets cheap pages, but only out of capacity that nothing else wants.

The disk has a second condition, on the whole text. A load costs its stream a trip, so a text that a stage computes in
under 50 ms would be written and never read.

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
first. And while a ring's machines are returning, a late one has 10 s before a stranger takes its stage
(`control/planner/repair.py`).

The next restart took 10.7 s, and showed a second way to the same fault. A repair also hands on the stages of machines
that have no lease, and so gave Melbourne's to the spare. The ring happened to go home before the turn came. That is
mended too, but shown only in the simulator.

## What is left

- Twice, a sound first stage was replaced as its ring started. Once it fell silent for a second, about when its layers had
  loaded. Once it reported a neighbour that had just returned, and seems to have been taken for deaf.
- A text whose sequence never ended, because its worker died, is still deleted head first.
- A disk that is steadily too slow costs each stored text up to 2 s. It is tried again as soon as it has caught up.
- Eight agents' pages took 15 s to load, about 190 MB a second, though the disk reads them at 330 or more.
- A spare covers one stage, and only in its own site. Pages are never fetched from a peer on demand.
- Every recurrent snapshot is written, though a next turn needs only the last few. They are the first to be deleted.
- The disk is shared by recency, so one tenant can push out another's pages.
- A page keeps the drafter's memory of its rows. After a change of drafter, old pages give worse drafts.
