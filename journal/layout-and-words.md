# Folders by job, and plain words

**No folder of the source has over 25 files, lint excuses no import, and the private words have plain names.** Each move is a commit that changes no behaviour.
The simulator's digests of seeds 0 to 23 are the same before the first and after the last. Earlier entries use the old words, which the table below translates.

## The problem

`agent/` had 61 files side by side, `gateway/api/` 43, and four more folders over 25. `gateway/` was two programs, in which `cores.py` belonged to the front and `fronts.py` to the core.
Lint excused three imports. And a reader had to learn some twenty words of ours, one of which, *core*, also meant a processor's in the same paragraph.

## What moved

| from | to |
|---|---|
| `gateway/` | `front/`, `coordinator/` and `accounts/`. What the two halves share stays in `gateway/`, and lint keeps either from importing the other. |
| `agent/` | Nine folders within it, by job |
| `control/joining/`, and the plan | `cluster/`, below `placement/`, which had imported upwards |
| Seven loose modules | `system/` |
| `ring/`, `backend/` and `cli/` | `ring/drafting/`, `ring/scheduling/`, `ring/meters/`, `backend/cache/` and `cli/common/` |

Four things first had to move down, since both halves of a gateway use them: the limits on a request, the times of their link, the model's fingerprint and the status document's types.

`Ring`, `Placement` and `Record` refer to each other, and now share `placement/record.py`. A protocol for the record would not do, since a ring hands records back to callers that need all of one.
A ring that is generic in its record would have changed every signature in the package, only to satisfy lint.

## The words

| was | is |
|---|---|
| core, of a gateway | coordinator |
| registrar, steward, desk | control server, pool controller, authorizer |
| news, orders, posted | update, node config, assigned |
| errand, tab | pending request, open request |
| book, courier, arbiter | usage log, replicator, rate limiter |
| ledger, floor, rests | speculation budget, slowdown guard, pauses |
| usual, on trial | canonical, tentative |
| seal | cache (a page), encrypt (a packet or the roster), sign (a grant), checksum (a row) |

Flags, JSON fields, metrics and all that is stored keep their names. So `relay:core_loop_lag_seconds`, `ledger_rests`, `orders.json` and the table `books` remain.

## The glossary in 0.7

| | |
|---|---|
| ring, stage | One copy of the model, and one range of its layers. A *spare* is a worker that has no stage. |
| row | One token of one sequence, passing through the layers |
| window | One sequence's rows in one step |
| verdict | The last stage's answer to a window: the true tokens, which are then *committed* and final |
| price | The tokens that a draft must be expected to gain, to be sent |
| epoch | One numbering of a sequence's KV cache slots. A rollback ends it. While branches are in flight, a row's slot may be past its position. |
| fence | A stage's refusal to run windows of an epoch that has ended |
| placement | One submission of a request to a ring, named by a *ticket*. Failover makes another. |
| generation | One assignment of workers to a ring's stages. Replacing a stage ends it, with all its sequences. |
| front, coordinator | The two halves of a gateway. A front holds clients' sockets, jobs and tokens. A coordinator knows the keys, and places streams on rings. |
| accounts process | A child of a gateway's agent, which copies usage logs and adds them up |
| agent, control server | The process that `relay serve` or `relay join` starts on each machine; and the HTTPS server in a gateway's agent, which admits machines |
| roster, catalog | The lasting records of which machines are admitted or removed, and of which models are served |
| cell | One of several pools with the same spec. A front chooses between them (`front/streams/cell_table.py`): see [cells](../docs/architecture.md#cells). |
| pool, spec | One model's machines, planner and keys in etcd; and the files and settings that they run, which never change. [Another spec is another pool](../docs/operate.md#changing-models). |
| twin | A second ring of the same layers. Both serve, and each keeps a copy of the other's committed KV cache. |

A few more appear only in the code:

| | |
|---|---|
| page, key | A KV cache block of 16 slots, and its prefix-cache hash |
| attachment, snapshot | What only some pages need beside them: a sliding window's keys and values, or a saved [recurrent state](recurrent-states.md) |
| stopgap | What is left of a twin, serving as a short ring until the twin can be whole again |
| successor | A spare that is being given a working stage's layers and pages, to take it over |
| partner, fetch | The twin, spare or successor that keeps a stage's pages; and having every stage load a sequence's pages from its disk |
| survival | The probability that a draft and all its ancestors are accepted |
| hint | Prompt lookup's suggestion after a row: the token that followed the longest earlier match |
| shell, effect | The protocol does no I/O. It returns *effects*, such as a message to send, which the *shell* around it performs. |
| serial | A batch's number, by which the first stage sees that one was lost |
| note, query | The drafter *notes* rows in its own KV cache, as a prefill, unless the ring is overloaded. A *query* is a row that it is to draft after. |
| tap, feedback | A *tap* is a layer's output that the drafter reads. *Feedback* is the taps of accepted rows, which the last stage sends back to it. |
| head, sibling | Trained drafters: one layer that reads the model's taps (MTP, EAGLE-3), or a small model of its family |
| spoiled | A sequence that has met a NaN, and must be run again |
| trial, dead end | A run of tentative tokens under a grammar; and a refused token that Relay may not replace |
| usage log, replicator | One coordinator's record of usage; and what copies it to the other gateways that hold it |

## What went wrong

The words were replaced by a script, so that it could be tried many times while the fixes of this release were still landing. Types and tests found most of its slips, but not the worst.

- It changed the label from which the key of a worker's encrypted roster is derived. Every stored copy would have become unreadable, and new clusters would have noticed nothing.
  Listing every string and every field of a message that differed before and after showed that, and two stored fields as well.
- To spare the SQL, it left each `"books"` alone, though one was the path of a route whose other end it had renamed. Gateways then gave each other no usage. Types and the quick tests passed, and only the tests with real gateways failed.

A rename that is the same everywhere cannot break a program that only talks to itself. So look where it meets a disk or another program, and wherever the script was told to make an exception.
