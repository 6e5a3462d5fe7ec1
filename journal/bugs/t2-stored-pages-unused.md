# T2: Stored pages were passed over, and a well-guessed answer was not cached

State: mended. A load goes on while it beats what computing would really cost, a store is read before it is listed, and accepted drafts are cached.
A stage that goes home [fills its successor first](../partners.md).

## How it showed

After a restart, SmolLM2's next turns were computed again though the disk was six times quicker. A full store was unused for its first seconds,
which is when streams resume. A hybrid's next turn recomputed all of an answer of 1,500 tokens that had no reject.

## Cause

1. A load was priced by its own stage's time for a row with no context. Its deadline counted the loads that were there when it came, while reads went in another order.
2. Until a folder had been listed, every page was taken to be missing.
3. A page has a key only once its rows are in place, and only a reject moved them. Keys also travel in windows, and an answer's last drafts have no window after them.

## Fix

1. Computing is priced at the ring's dearest stage, with attention to the text so far (which doubles SmolLM2's row at 3,000 tokens), and by the share of
   the ring that is spare, down to a quarter. One order serves reads and deadlines: when each load would have been computed alone. A load that passes
   another adds its time to that one's deadline, and none that comes after that moment passes it, so the deadline is still bounded (`store/loads.py`).
2. Until the listing is done, any page may be there, and a read tells (`FileIndex.may_have`). Waiting for the listing before joining was rejected: it would delay every stream.
3. A sequence with 256 rows out of place gets no more drafts, so its tree runs out and the next token brings an ordinary rollback. One that ends on accepted
   drafts sends an `Ending`, with the last moves and keys. That alone left a hybrid 543 tokens to recompute, since its state follows the root that windows
   name. So a recurrent layer then catches up to its last snapshot (`Layers.conclude`).

Both restarts then found every page, the full store's turn in 0.3 s where a cold one takes 4.3. The hybrid recomputes 63 tokens, as it does without speculation.

## Going home

Two cases were left at first, and are told of below. Both now pass. A stage that goes home names its successor as its partner only for the time of the move, so pages cross
between cities once. And a spare whose link to the gateway has closed is doubted at once, so it is no longer given the stage that it died with.
A successor gets the open streams and the last five minutes' long texts. An older text is computed once more by that one stage: its files cannot be read without the text.

A ring restarts warm after a failover within a city, since the spare was sent the pages. But a stage whose city had no spare goes to another, and returns when
it can, as it may at a restart. The texts of that time stay on the other machine's disk, and the stage computes its own layers of them once more. Having the
stage supply its successor would bring only the last five minutes' texts that are still in memory. Staying away would lengthen every trip.

Copying stored pages from disk to disk was built, and brought the ring back warm (`7327bed`). **We took it out again.** The old machine is a spare by then, perhaps
because it computed wrongly, and it holds all that is needed to forge a page. So a spare could have changed tokens, which is far worse than computing a text twice.
Nothing but computing a page can check it.

**A second attempt was left out too.** It named the machine at home as the stage's spare, so that it was sent pages by a stage that is still trusted. That is one line of `planner/spares.py`.
In virtual time the four expected failures passed, but a text that had ended 310 s before was computed again as before. And for as long as a busy stage is away, all its pages would cross between cities:
by their sizes, several times the ring's own traffic. Admission would count on their arriving, too. The simulator showed no slowing down to 0.3 Mbit/s, but it gives each pair of cities a link of its own, and real cities have one uplink.

A relative was found meanwhile. If a stage and its spare die together, the dead spare may be given the stage before it is missed, and its machine then keeps it.
Texts that ended over five minutes before that spare came are on the other's disk alone.

## Test

`tests/simulator/test_guessed_answers.py`; in `tests/simulator/test_store.py`, the slow listing and the restart after a failover; and in
`tests/ring/test_page_store.py`, the prices and the order.

## Cost

A stream whose drafts are all right, after one on a branch, loses a trip for each 256 tokens and those in flight. While a disk is being listed, a long new prompt
may lose a trip or two to reads that find nothing. On a full ring, a disk up to four times slower than an idle ring's computing is waited for. `Batch` has a new field.
