# L304: A backup of a live `accounts/` did not restore

State: mended.

## How it showed

An independent review copied the folder with `tar` under load, as the documents said. Of about 4,010 requests, none came back, or hundreds were missing with no notice.

## Cause

SQLite's file and its log were copied at different times.

## Fix

The agent appends every page to `accounts/usage.spare`, of which any copy is sound up to its last whole page. At a start, a SQLite file that fails its checks or is behind the spare is set aside, and rebuilt from it.

## Test

`test_a_backup_whose_files_are_of_different_times_has_all_from_before_it_began` in `tests/agent/test_damaged_accounts.py`.

## Cost

A second file, and a sync of it every two seconds: see [the figures](../usage.md#the-disk).
