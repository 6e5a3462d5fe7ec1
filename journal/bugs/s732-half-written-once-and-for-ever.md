# S732: After a start on a half-written keys file, every later half line was a key

State: mended

## How it showed

From a review of [S412](s412-half-written-at-the-start.md). The first five characters of a key that was being added opened the API.

## Cause

Only the first text told a gateway whether its file's writer ends its lines.

## Fix

It also learns that when it sees a cut line finished.

## Test

`test_nor_is_one_after_the_file_was_half_written_at_the_start`, in `tests/gateway/test_keys_file.py`.

## Cost

None.
