# S412: A keys file that is half written as its gateway starts gives a key half of its tenant's name

State: open, while the writer still has the file open. If the writer has died, it is [a limit](../limits.md#a-keys-file-that-is-half-written-at-a-start).

## How it showed

From a review of this journal. A real gateway served a key whose line had no end.

## Cause

It has the same bytes as a whole file from a tool that ends no line, as many stores of secrets do.

## Fix

None is possible while a file with no last line break is a file of keys (P187). `KEY ac` is the whole file of a tenant `ac`, and also what a writer of `KEY acme` leaves if it dies. Waiting does not tell them apart, and refusing both would stop every gateway whose file comes from such a store or editor.

A writer that lives could be told apart, by asking the kernel for a lease on the file. That has not been tried. It is usually done long before the gateway opens, and the whole line holds within a second of its end. Write the file under another name, and rename it. That such a start also spoiled later edits is mended: [S732](s732-half-written-once-and-for-ever.md).

## Test

`test_a_last_line_with_no_line_break_is_taken_at_a_start_and_mended_by_its_end`, in `tests/gateway/test_keys_file.py`, has the dead writer. The live one is expected to fail, in `tests/known_issues/test_keys.py`.

## Cost

None.
