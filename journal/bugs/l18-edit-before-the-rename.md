# L18: An edit of `api-keys` just before Relay's own rewrite was lost

State: mended

## How it showed

Found by a tester of the operator's tools. With Relay's rename delayed by a second, `sed -i /bob/d api-keys` was undone without a word. Undelayed, 55 tries missed the moment.

## Cause

Looking at the file and replacing it were two steps.

## Fix

The two files are swapped at once. If the one that comes out has been edited, or is open for writing, it is put back.

## Test

`test_an_edit_at_the_last_moment_before_a_rewrite_is_kept` in `tests/agent/test_keys_evidence.py`.

## Cost

None. A system that cannot swap files, such as macOS or NFS, keeps the two steps.

## Since 0.5

Keys [change only by command](../api-keys.md), and the reader and writer of the file, with their tests, are gone. This can no longer happen.
