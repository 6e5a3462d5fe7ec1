# W15: Four rare ways to wrong tokens: a helper's failure, an edited file, another version's pages or weights

State: mended. Each of the four is now seen, and costs an error or some computing.

## How it showed

1. An allocation that failed in a helper thread made its rows skip a layer.
2. A model on tmpfs that was edited through a mapping was served with its old weights.
3. A spare whose version laid pages out otherwise took its stage's pages, and gave wrong tokens.
4. By reading: packed weights were kept across a change to the code that restores or rounds them.

## Cause

1. The helper dropped its job's result.
2. Digests were found by the file's times. A write through a mapping changes those only if the page was clean, and on tmpfs never.
3. Only the disk's pages had a scope. Those sent to a partner were checked by their size.
4. The key covered `pack`, and only some of what is noted of a tensor. An embedding's key was its digest alone.

## Fix

1. A helper marks the pool's board, and the caller fails the step.
2. A file is synced before its times are read, so any later write changes them. That also mends a second write through one mapping on
   an ordinary disk. Nothing is remembered of a file on a file system in memory. One that an overlay hides is not recognised.
3. `Pages` carries the disk's scope, and a message of another is dropped.
4. One key serves matrices and embeddings: the digest, everything noted of the tensor, and the source that restores and packs it.

## Test

`tests/model/test_thread_pool.py`; four tests in `tests/model/test_weight_cache.py`; `test_a_spare_of_another_version_takes_no_page`
in `tests/ring/test_page_store.py`.

## Cost

Protocol 9, with 64 more bytes in each message of pages. A model on tmpfs is hashed at every start. Any change to `tensors.py`, `formats.py`
or `matrix.py` packs weights anew, for which a joiner fetches its layers again. In an upgrade in place, a failover computes its pages again.

## Attempts to break it

The four changes were read, with the two tests that they changed. Nothing was found.
