# T14: A hybrid's second rewrite in a row was computed from nothing

State: mended

## How it showed

Found by a tester of the core. With no stored pages, after turns of 8,100 and 4,500 tokens, one of 2,600 recomputed all 2,500 that it had sent (P67).

## Cause

A snapshot was dropped once it was 4,096 tokens behind its text's end, and a text that is cut back makes none before its hit.

## Fix

Such a snapshot is now only the first to be evicted. In a cache with no room it goes, as any page may.

## Test

`test_so_does_a_hybrids_second_such_turn_in_a_row_if_the_cache_has_room`, in `tests/model/test_recurrent.py`.

## Cost

A lone long text now fills the share of memory that idle snapshots have.
