# W320: A machine that was paused through a replacement answered with the replaced model

State: mended

## How it showed

An independent test of changes to a running cluster found it. After it woke, a front gave 6 new requests the old model, and a gateway up to 42.

## Cause

The command waits only for fronts that are linked to a core. One that woke trusted its orders, and its agent let the old pool keep the name while it fetched the new files.

## Fix

The agent dates the orders. A front that was paused or had no serving core holds new requests until it has orders from after its return. An agent that has been without news lets no pool keep a name, so requests get a 503 until the files are there.

## Test

`tests/gateway/test_absences.py`, and the first of `tests/agent/test_faults_in_changes.py`.

## Cost

If its agent hangs or most gateways are lost, such a front holds requests for 8 s, and then goes by the orders that it has. A request that it takes while it is cut off, and holds until the cut heals, can still get the old model.
