# H324: a copy of a worker's disk put the original out of the cluster

State: mended

## How it showed

An independent test of restoring ran a copy of a worker's state folder for 20 s. The original ran on, and was still not in the cluster 85 s later.

## Cause

The copy wrote the same key under its own lease, and the key went when that lapsed. The original's lease stayed good, so it had no reason to write again. One that did notice the copy retired for ever, and nothing ended its process.

## Fix

Every node looks for its record every 20 s, and writes it again if it has gone. One whose name a later life has taken keeps its lease, and stands by.

## Test

`test_a_node_registers_again_once_a_copy_that_took_its_name_has_gone`.

## Cost

One read for every 16 renewals of a lease.
