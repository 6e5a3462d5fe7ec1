# H3208: A total's memory grows with the requests that keep a row

State: open. Found by an independent review of the tests that 0.7 deleted.

## How it showed

0.6 held a total to 50 bytes of memory for each hang-up or resume. Those no longer leave a row, and the two tests went. But two kinds of request still keep one:

| request | bytes for each, between 1,000 and 5,000 |
|---|---|
| One that moved between coordinators | 64 |
| One that hung up under 0.6, and had yet to be summed at the upgrade | 2,000, when those rows are first added up |

Only the first kind grows for ever, by a row for each stream that a lost coordinator had.

## Cause

Two usage logs may each have a line of a moved request, so no coordinator may add it to its own sum, and every total reads them all. Old lines are matched in memory.

## Fix

None yet. Once every usage log of a day has ended, its moved lines could be replaced by their sum. Old lines could be matched one digest at a time.

## Test

`tests/known_issues/test_large_accounts.py` has the first bound, and is expected to fail.
