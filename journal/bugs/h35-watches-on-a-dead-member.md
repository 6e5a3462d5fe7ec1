# H35: Losing one member of the operator's etcd left every node blind for two minutes

State: mended

## How it showed

Found by a tester of the operator's tools. The first of three members lost power. A stage that was killed 20 s later was replaced after 86 s, so open streams would have ended `stalled` (P41, P49).

## Cause

A gateway's machine moved its calls to the next member, but left the nodes' watches open on the dead one, where they looked idle.

## Fix

Leaving a member ends the watches on it, and the nodes open them again. A request that is itself at fault leaves no member, so a worker cannot end others' watches.

## Test

`test_watches_end_when_their_member_is_left`, in `tests/agent/test_operators_etcd.py`.

## Cost

None.
