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

## Attempts to break it

A tester of the fixes started a gateway on an empty folder, as when its volume does not mount, and then gave it its own folder back. Both names were now
current, so after the next power cut every gateway awaited the stand-in. The fix had caused that: 0.3.0 recovered.

A gateway that is back at the address where it was succeeded now succeeds its stand-in in turn (`Roster.homecoming`). Two conditions keep the converse above mended.
It succeeds no gateway that has moved to that address. And it does so only once it is level, so that the stand-in's word has reached it through a gateway
that kept running. If the disk returns while every gateway is down, the stand-in may be alone in knowing of a deletion: it is awaited, and the terminals ask
for `relay remove`, as [L2](l2-old-disk-acts-alone.md) requires. What a stand-in told nobody before it stopped is not waited for, as with any gateway that is succeeded.

The tests are `test_a_stand_in_is_not_awaited_once_the_gateways_own_disk_is_back` in `tests/agent/test_old_disks.py`, and two in `test_roster.py`.
