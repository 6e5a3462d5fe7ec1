# T711: A gateway that had lost one model read all the others every few seconds

State: mended

## How it showed

An independent review of the fixes found it, by reading.

## Cause

The search for a lost spec was repeated 2.5 s after it ended. It checksums every model at hand. Large files' checksums are remembered, but not small files', nor any on a full disk or in memory.

## Fix

The next search waits twenty times as long as the last took, and ten minutes at most.

## Test

`test_a_search_that_takes_long_is_seldom_repeated`.

## Cost

Where a search is slow, weights that are put back are noticed later. A restart looks at once.
