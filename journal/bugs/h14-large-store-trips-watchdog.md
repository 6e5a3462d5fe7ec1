# H14: A worker that restarted on a store of 500 GB was stopped by its own watchdog

State: mended. The computing thread's work no longer grows with the size of the store.

## How it showed

Indexing 4.5 million files held up every step for over 10 s, which was taken for a hang. Each restart met the same.

## Cause

The listing was sorted and indexed on the computing thread. Had the files expired, choosing them all for deletion would have done likewise.

## Fix

The disk's thread makes the index, from short sorted runs so that it never holds the interpreter's lock for long, and the computing thread
takes it over whole. One update deletes at most 4,096 files more than it writes, and the next follows as soon as it is done. Nothing is written
while the store is over its limit.

## Test

The three tests with `HugeFolder` in `tests/ring/test_page_store.py`. They count calls and deletions, and not time.

## Cost

None.

## Attempts to break it

The index's times, its limit and the clearing in batches were read. Nothing was found.
