# T2330: A stage that is lost with a member of etcd can cost 8 s

State: open

## How it showed

[The audit's `gateways`](../audits/86e8e0c4.md) kills a stage together with each of etcd's three members in turn. On cores that were 86 to 90% busy, the gaps were 1.5, **8.4** and 2.8 s, for a bound of 2.5.
Every token was right. The same seed on eight cores of a quiet host gave 1.5 to 1.7 s.

## Cause

A ring with no twin is repaired by a new plan, which etcd must take. All three gateways had noticed the loss within 1.5 s, but etcd answered none of them for about 5 s more.
An election should take 0.5 to 1 s. The member that died was probably the leader, but why its successor took so long was not found.

## Fix

Not made. With a twin ring, streams move without etcd.

## Test

`tests/known_issues/test_lost_machines.py` stops etcd for 5 s as a stage dies, and the gap is 6.0 s. With half a second it keeps the bound. That shows the wait, and not why the election was slow.
