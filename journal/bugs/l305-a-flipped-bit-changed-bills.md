# L305: One flipped bit erased usage, or billed another tenant

State: mended.

## How it showed

An independent test of the accounts flipped a bit in SQLite's log, and 30 requests became none. Another, in a name, billed `team3` for `team2`. Neither gave a notice.

## Cause

SQLite drops a log from its first bad frame without an error, and keeps no checksum of a row.

## Fix

Each row has a checksum, which every read checks, and their sum shows a missing row. A file that is behind its spare has lost its log. Either is set aside and rebuilt, on a lone gateway too, with the records that can still be read. The command that met the damage is answered, and the core goes on.

## Test

`tests/agent/test_damaged_accounts.py`, which also flips 300 random bits.

## Cost

Adding up and copying are slower: see [the figures](../usage.md#the-disk). Records have no checksum.
