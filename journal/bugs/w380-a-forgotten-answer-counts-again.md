# W380: A resume counted again if its finished answer was older than the latest 200,000

State: mended

## How it showed

From a review of the accounts' design.

## Cause

A finished choice's line takes 500 bytes on every gateway, so only so many are kept. Without it, a resume cannot be told from a forged one.

## Fix

Every finished choice also leaves a *stub* until its day is closed: short hashes of its request and its id, its length, and one byte of each mark. The forgotten line is made again from that, for any resume of the same request.
Those bytes depend on a secret of the book's, so a forger passes each mark only by luck, once in 256 times. Stubs are rows of a book, so they are copied, sealed and restored as the rest are.

The first stubs were eight bytes of a hash of the whole output. So a late resume that was itself abandoned, or asked for another length, still counted again. Those that are stored are still read.
Keeping every line would take 1.5 GB for three million. A sealed id would not help a resume with no id, and could not say which tokens were paid for.

## Test

`test_a_finished_answer_counts_once_with_its_resume_however_many_came_between` and the next three, in `tests/gateway/test_billing.py`, and its random histories in which finished lines are forgotten.
`test_a_stub_of_the_first_format_stands_for_its_answer_once` in `tests/gateway/test_upgraded_books.py`.

## Cost

Disk on every gateway for four days, and time to add up: see [Usage](../usage.md#the-disk).
