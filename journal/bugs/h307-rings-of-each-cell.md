# H307: `rings` was applied to each cell, and an added model never got a second ring

State: mended

## How it showed

An independent test of changes to a running cluster found it. With two cells, `rings=1` left two rings. `rings=3 --model small` took no machines, however many were idle.

## Cause

A replacement opened a cell for each of the last pool's. A model took machines from another only while it had no ring.

## Fix

A replacement opens one cell for each share of `rings`, and the other cells' machines are seated as joiners are. A model that lacks machines for its rings takes them from one that has more than it asked for.

A replacement also takes spares for as many of its rings as the last model has, up to one cell's, and waits for them before it gets the names.

## Test

`test_a_replacement_begins_with_its_rings_if_there_are_spares_for_them` and the next two, and the last four of `tests/control/test_changes.py`.

## Cost

It may take another model's last spares. A ring that does not come delays the switch by two minutes.
