# H24: A dead gateway's name came back when its successor moved, and closed every gateway

State: mended. Who has succeeded whom is now a fact in the roster, and is no longer inferred from today's addresses.

## How it showed

Found by a tester of the operator's tools. A gateway lost its disk and joined again. Long after, it restarted at another address, and
every gateway answered 503, asking for the name that had gone with the disk.

The converse was found by reading: a gateway that restarted at the address of one that was only down no longer awaited it, and so could open
without a deletion that only that one had. Two that changed places each took itself for the only gateway.

## Cause

`Roster.current_gateways` hid a gateway for exactly as long as another held its address.

## Fix

A gateway's first announcement records it in `successors` for whoever had its address. That only accumulates, and only a later record of the old
gateway itself undoes it. A restart succeeds nobody. So two gateways may now be current at one address: both are awaited and counted, the later
is called there, and the other is sought at every address that has been given up. A gateway's word counts only under its own name.
A roster of 0.3.0 is read by the old rule, once.

## Test

`tests/agent/test_roster.py`, and `test_gateways_that_change_places_wait_for_each_other_and_meet` in `tests/agent/test_old_disks.py`.

## Cost

The roster has a new field. A gateway that is gone for good, and whose address an older one took, needs `relay remove`.
