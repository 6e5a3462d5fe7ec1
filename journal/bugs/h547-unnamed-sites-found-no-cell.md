# H547: Machines at sites that `--sites` does not name never found a cell

State: mended

## How it showed

A review of what the journal admits found it, in [cells](../cells.md). They stayed in the cells that there were, which then grew past their quotas (P118).

## Cause

A new cell needed machines at each named site, and others were not counted as surplus.

## Fix

They take the places that the named sites leave empty, in a cell's quota and among its founders, as they already did in rings.

## Test

`test_machines_at_sites_that_are_not_named_make_cells_of_the_same_size`, in `tests/control/test_cells.py`.

## Cost

A joiner at a named site can make one such machine move to another cell.
