# H685: overwriting a served copy of a model took the weights from the original

State: mended

## How it showed

An independent test of the fix of [H605](h605-removed-copy-takes-the-link.md) found it.

## Cause

Any copy that existed would do for their shared link.

## Fix

Where there is a choice, it must match the checksums.

## Test

`tests/agent/test_kept_files.py`: “a copy that is served too is overwritten”.

## Cost

Such a copy is read once more.
