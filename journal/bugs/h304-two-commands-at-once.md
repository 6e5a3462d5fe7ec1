# H304: Two drains at once left no gateway, and two removals no model

State: mended

## How it showed

Independent tests gave two gateways one command each, at the same moment. Both passed, though the second is refused if it comes later. Two gateways could remove each other likewise.

## Cause

Each command checked its own copy and then acted, with at most a lock in its own process. No merge can keep "at least one" true.

## Fix

They take turns by one key with a lease in etcd (`agent/etcd/lock.py`), and the holder reads from most gateways before it checks. A node that has been asked to drain counts as draining. `relay remove` is now carried out by an agent, as the other commands are.

A lock alone leaves two holes: a holder that is paused past its lease, and one whose change reaches too few gateways and spreads later. So the holder first writes its decision to etcd, in a transaction that needs the lock, and the next holder merges that. It is sealed, since others may write to an operator's etcd.

## Test

`test_two_commands_at_once_leave_a_model_and_a_gateway` and `test_of_two_gateways_that_remove_each_other_one_stays` in `tests/agent/test_commands.py`, and `tests/agent/test_etcd_lock.py`.

## Cost

`relay model remove` and `cancel`, and the removal of a running gateway, need etcd. A gateway of 0.5 takes no lock. Two gateways that cannot reach each other can still each be told that the other is gone for good: removing a dead gateway must work without a quorum.
