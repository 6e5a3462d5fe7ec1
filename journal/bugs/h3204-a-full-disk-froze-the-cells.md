# H3204: One gateway's full disk kept every cell from getting another gateway

State: mended. Found by an independent test of cells under faults.

## How it showed

With two cells and four gateways, the disk of the first by name was full. A cell that lost a gateway got no other, and stopped when it lost its last.

## Cause

Only the first gateway changed cells, and a change that cannot be saved is not made.

## Fix

As for changes of model, the first three look, and each leaves a change to those before it for 3 s. So three gateways read etcd for drains, where one did.

## Test

`tests/agent/test_cell_keeper.py`.
