# T2: Stored pages were passed over, and a well-guessed answer was not cached

State: mended. A load goes on while it beats what computing would really cost, a store is read before it is listed, and accepted drafts are cached.
A stage that returns from another city fetches the pages that it stored there.

## How it showed

After a restart, SmolLM2's next turns were computed again though the disk was six times quicker. A full store was unused for its first seconds,
which is when streams resume. A hybrid's next turn recomputed all of an answer of 1,500 tokens that had no reject.
A stage that had failed over to another city, and gone home, computed the texts of that time again.

## Cause

1. A load was priced by its own stage's time for a row with no context. Its deadline counted the loads that were there when it came, while reads went in another order.
2. Until a folder had been listed, every page was taken to be missing.
3. A page has a key only once its rows are in place, and only a reject moved them. Keys also travel in windows, and an answer's last drafts have no window after them.
4. Pages reached another machine only from memory, and only within a city.

## Fix

1. Computing is priced at the ring's dearest stage, with attention to the text so far (which doubles SmolLM2's row at 3,000 tokens), and by the share of
   the ring that is spare, down to a quarter. One order serves reads and deadlines: when each load would have been computed alone. A load that passes
   another adds its time to that one's deadline, and none that comes after that moment passes it, so the deadline is still bounded (`store/loads.py`).
2. Until the listing is done, any page may be there, and a read tells (`FileIndex.may_have`). Waiting for the listing before joining was rejected: it would delay every stream.
3. A sequence with 256 rows out of place gets no more drafts, so its tree runs out and the next token brings an ordinary rollback. One that ends on accepted
   drafts sends an `Ending`, with the last moves and keys. That alone left a hybrid 543 tokens to recompute, since its state follows the root that windows
   name. So a recurrent layer then catches up to its last snapshot (`Layers.conclude`).
4. When a stage moves, the plan names its old machine as its *predecessor*, and the stage copies that one's files unopened, with their ages
   (`store/inheritance.py`). Having the stage supply its successor would bring only the texts that are still in memory, and staying away would lengthen every trip.
   One try kept a predecessor for good, which let a spare that had once been a stage plant pages weeks later. Another took only a worker that was
   alive at the move, and so a second restart of every machine was cold: a spare that lacked the older texts was back first.

Both restarts then found every page, the full store's turn in 0.3 s where a cold one takes 4.3. The hybrid recomputes 63 tokens, as it does without speculation.

## Test

`tests/simulator/test_guessed_answers.py`; in `tests/simulator/test_store.py`, the slow listing and the restart after a failover; and in
`tests/ring/test_page_store.py`, the prices and the order. For going home, `test_inheritance.py` in `tests/simulator/` and `tests/ring/`, and with real processes
`tests/testbed/test_stored_pages.py`.

## Cost

A stream whose drafts are all right, after one on a branch, loses a trip for each 256 tokens and those in flight. While a disk is being listed, a long new prompt
may lose a trip or two to reads that find nothing. On a full ring, a disk up to four times slower than an idle ring's computing is waited for. `Batch` has a new field.

Copying takes up to half of the time of a path between cities, in parcels of 1 MiB, so a stream that starts then may wait behind one parcel. It pauses while the stage has
a stream, and ends if the stage moves again. A turn whose pages have not come is computed again.
For a day, a predecessor's pages are trusted as a stage's are. There are two new messages, and files have other names.
