# W380: A resume counted again if its finished answer was older than the latest 200,000

State: partly mended

## How it showed

From a review of the accounts' design.

## Cause

A finished choice's line takes 500 bytes on every gateway, so only so many are kept. Without it, a resume cannot be told from a forged one.

## Fix

Every finished choice also leaves a *stub* until its day is closed: eight bytes of a hash of its request and its whole output. A resume that ends with that output has the same stub, and the forgotten line is made again from its own.
Stubs are rows of a book, so they are copied, sealed and restored as the rest are.

Keeping every line would take 1.5 GB for three million. A sealed id would not help a resume with no id, and could not say which tokens were paid for.

## Test

`test_a_finished_answer_counts_once_with_its_resume_however_many_came_between` and the next, in `tests/gateway/test_billing.py`.

## Cost

20 bytes for each finished choice on every gateway, for four days. Three million add 60 MB, and 0.4 s to adding up (`python -m experiments.tenants.books 30 30 1000 200000 3000000`).
A stub shows only a whole output. So if such a late resume is itself abandoned, or asks for another length, it counts as a new request.
