# H547: Machines at sites that `--sites` does not name never found a cell

State: open

## How it showed

A review of what the journal admits found it, in [cells](../cells.md). They stay in the cells that there are, which may then grow past their quotas (P118).

## Cause

A new cell needs machines at each named site, and others are not counted as surplus.

## Fix

None was tried.

## Test

`tests/known_issues/test_outages.py` has an expected failure.

## Cost

None.
