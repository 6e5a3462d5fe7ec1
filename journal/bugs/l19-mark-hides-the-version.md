# L19: A byte order mark hid the version line, so an editor's old buffer deleted a newer key

State: mended

## How it showed

Found by `python -m tools.histories`, in one of 10,000 fresh histories (104518). It was not shown on a cluster.

## Cause

Some editors begin a file with that mark. If the version line came first, it was not recognized. A text with no version, and no line in common with the last, is taken to mean what it lacks.

## Fix

The mark is dropped before the version line is looked for.

## Test

`test_nor_by_an_editor_that_puts_a_byte_order_mark_before_the_version_line` in `tests/agent/test_histories.py`.

## Cost

None.

## Since 0.5

Keys [change only by command](../api-keys.md), and the reader and writer of the file, with their tests, are gone. This can no longer happen.
