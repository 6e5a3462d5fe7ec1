# T846: A line that was appended to a keys file was taken for the end of a cut one

State: mended. It was never released.

## How it showed

An independent test of the fix for [S732](s732-half-written-once-and-for-ever.md). A file began with no last line break, and had whole lines appended. A rotated key with no line break then got a 401 (P80).

## Cause

Any text that went on from the last counted as finishing its line, even if that had been whole.

## Fix

Only a text that ended within a line can have been cut.

## Test

`test_so_it_can_after_whole_lines_were_appended`, in `tests/gateway/test_keys_file.py`.

## Cost

None.
