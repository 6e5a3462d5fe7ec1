# The size of the source

**The wheel's source was to end this round no longer than it began, at 39,670 lines. It missed by 1,960, and that is after
about 4,000 lines of tools had merely moved out of it.** A search for dead and repeated code gave back only 99 lines. What
remains is features, so reaching the number means giving one up. None was, and none was moved to make the count.

## Where the lines are

`git ls-files 'src/*.py' | xargs cat | wc -l`, by package:

| package | the round's start, 0eb620f | before the search, 115270a | after it, 8f28c49 |
|---|---|---|---|
| `(top level)` | 711 | 832 | 832 |
| `agent` | 2,222 | 2,509 | 2,509 |
| `backend` | 6,058 | 7,162 | 7,162 |
| `cli` | 1,361 | 1,140 | 1,140 |
| `control` | 3,103 | 3,179 | 3,156 |
| `gateway` | 7,190 | 6,541 | 6,528 |
| `model` | 1,614 | 2,385 | 2,385 |
| `placement` | 0 | 1,550 | 1,550 |
| `ring` | 2,560 | 3,312 | 3,312 |
| `speculation` | 3,864 | 4,644 | 4,625 |
| `store` | 0 | 645 | 645 |
| `testbed` | 6,856 | 3,441 | 3,437 |
| `transport` | 2,535 | 2,651 | 2,644 |
| `worker` | 1,596 | 1,688 | 1,655 |
| all | 39,670 | 41,679 | 41,580 |

The testbed's fall is mostly a move. Files that had 4,040 lines at 0eb620f are now in `tools/` and `experiments/`: the
simulator, chaos, the attacks, their commands, and the toy's training. Like for like, the source grew by about 5,900 lines.
Much of `placement/` replaces what the gateway had.

## What was searched

| how | what it found |
|---|---|
| `vulture`, and a list of definitions whose names are never read | Callbacks of asyncio, Pydantic, Uvicorn and Numba. No dead function. |
| mypy's references (`--export-ref-info`), which tell methods of one name apart | A few methods that only tests or experiments call |
| Optional parameters that no caller in the wheel gives | Six, nearly all for tests |
| Runs of five or more alike lines | 35 pairs. Seven are the same text, of five to eleven lines each, mostly in kernels. |
| Reading it, except for most of `backend/` and `model/` and three files of `ring/` | The cuts below |

| cut | lines | what kind |
|---|---|---|
| The worker's `Shell` and `TimeFloor`, interfaces with one implementation, and the methods that only passed calls on | 29 | deleted |
| Names that two packages exported again, and the writers' interface | 28 | deleted |
| Certificates for tests, and `Detokenizer.take` | 12 | moved |
| Unrelated assignments that shared a statement, and remarks that had wrapped their lines | 36 | only layout |
| One name for each of `Reply`, `Route`, `Stream`, `Job` and nine more | -6 | renamed |

## Wrong guesses

- **Three HTTP clients.** There are two, as `relay complete` uses `relay.client`. The benchmark's shares nothing with it on
  purpose, so that a misreading of the API cannot hide in both.
- **Three ways to supervise a process.** They are layers of one: `relay up` runs agents, whose `Child` uses `ProcessGroup`.
- **The dialects' writers.** They already share two bases. What is left is each API's own JSON.
- **`Layers`,** 130 lines of interface. It keeps Numba out of the ring, and is where the backend's promises are written.
- **One table for the metrics, one group of options for `complete` and `chat`, one moving mean, and one way to join a
  message's parts.** Each was drafted, saved a handful of lines, and read worse or lost a type.
- **What only chaos needs of `testbed/traffic/`:** resuming, hanging up and going round a workload, about 80 lines. Moving
  them needs new seams in the very client that judges the fault tests.

## What would reach the number

Each figure counts the feature's own files. Its hooks elsewhere would go too.

| give up, or move out of the wheel | lines | what it would cost |
|---|---|---|
| The distilled drafter, with `relay distill` | 2,433 | The toy's drafter, and that of every model without a head |
| `relay bench` | 2,074 | Only a move, but an operator could not measure a cluster from the wheel |
| Datagrams with parity | 1,710 | A round trip for each lost packet: see [lossy links](lossy-links.md) |
| Only the training half of distilling, as a package of its own | 1,427 | A move, and a second thing to install |
| The Responses and Messages APIs | 794 | Codex and Claude Code as clients |
| Stored pages | 751 | Long contexts computed again after a failure or a restart |
| Trained heads and siblings | 699 | MTP and EAGLE-3 |
| Recurrent layers | 647 | Qwen 3.5 and Qwen3-Next |

If the number had to be met, the least harm is to ship `relay bench` and the training as packages of their own, since no node
imports either. That would shorten the wheel, and leave just as much to maintain.

## Names still shared

`Block`, `Blocks`, `Layout`, `Load`, `Piece`, `Record`, `Router`, `Scratch`, `Step`, `Task` and `Update` each still name two or
more classes.
