# H307: `rings` was applied to each cell, and an added model never got a second ring

State: partly mended

## How it showed

An independent test of changes to a running cluster found it. With two cells, `rings=1` left two rings. `rings=3 --model small` took no machines, however many were idle.

## Cause

A replacement opened a cell for each of the last pool's. A model took machines from another only while it had no ring.

## Fix

A replacement opens one cell for each share of `rings`, and the other cells' machines are seated as joiners are. A model that lacks machines for its rings takes them from one that has more than it asked for.

## Test

The last four of `tests/control/test_changes.py`.

## Cost

It may take another model's last spares.

## Still open

A replacement begins on one ring, even if there are spares for all that `rings` asks for, so that ring has the whole load until the others have loaded. A starting pool is staffed for one ring, and is enlarged only once it is open. No fix has been tried. `tests/known_issues/test_changes.py` shows it.
