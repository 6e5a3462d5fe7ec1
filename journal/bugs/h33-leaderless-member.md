# H33: A gateway never left a member of the operator's etcd that had no leader

State: mended

## How it showed

Found by a tester of the operator's tools. With the first of three members cut off from its peers, a gateway that restarted never served again, though the others committed.

## Cause

The next URL was tried only if a connection failed, and such a member answers at once, with an error.

## Fix

Any failure moves on to the next URL: an error's status, a reply that breaks off, or an error after a 200.

## Test

`test_a_member_with_no_leader_is_left`, in `tests/agent/test_operators_etcd.py`.

## Cost

None.
