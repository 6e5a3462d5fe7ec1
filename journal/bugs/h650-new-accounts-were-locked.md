# H650: a new file of accounts could fail to open, with "database is locked"

State: mended

## How it showed

An independent reading of the tests, for races. Two threads opened one new folder of accounts together, and one failed in 15 of 150 tries. It was not seen on a real cluster, where the core would warn of its disk and try again. The tests of billing open such files beside their cores, and would have failed.

## Cause

SQLite does not wait for the lock that it needs to give a new file its log.

## Fix

That step is tried again, for as long as any other waits for a lock.

## Test

`test_a_new_file_opens_though_another_process_is_just_making_it`.

## Cost

None.
