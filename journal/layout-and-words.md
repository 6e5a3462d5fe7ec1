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

## What went wrong

The words were replaced by a script, so that it could be tried many times while the fixes of this release were still landing. Types and tests found most of its slips, but not the worst.

- It changed the label from which the key of a worker's encrypted roster is derived. Every stored copy would have become unreadable, and new clusters would have noticed nothing.
  Listing every string and every field of a message that differed before and after showed that, and two stored fields as well.
- To spare the SQL, it left each `"books"` alone, though one was the path of a route whose other end it had renamed. Gateways then gave each other no usage. Types and the quick tests passed, and only the tests with real gateways failed.

A rename that is the same everywhere cannot break a program that only talks to itself. So look where it meets a disk or another program, and wherever the script was told to make an exception.
