# L377: An emptied `accounts.sqlite` lost all usage in silence

State: mended.

## How it showed

An independent test of the operator's tools cut that file to no bytes, on the only gateway. It then had 0 of 10 requests, and no notice.

## Cause

SQLite takes an empty file for a new one, and discards its log.

## Fix

That of [L305](l305-a-flipped-bit-changed-bills.md): a file that is behind its spare is set aside, and rebuilt.

## Test

`test_a_file_that_is_cut_to_nothing_is_not_taken_for_a_new_one` in `tests/agent/test_damaged_accounts.py`.

## Cost

None.
