# W320: A machine that was paused through a replacement answered with the replaced model

State: mended

## How it showed

An independent test of changes to a running cluster found it. After it woke, a front gave 6 new requests the old model, and a gateway up to 42.

## Cause

The command waits only for fronts that are linked to a core. One that woke trusted its orders, and its agent let the old pool keep the name while it fetched the new files.

## Fix

The agent dates the orders. A front that was paused or had no serving core holds new requests until it has orders from after its return. An agent that has been without news lets no pool keep a name, so requests get a 503 until the files are there.

That missed a request which a front took while it was cut off: it had been given its model, and went to the old pool when the cut healed. Now it goes to no core until the front has stopped waiting for orders, and ends `unavailable` if its pool has lost its name. It is shown in virtual time. On real processes, with pauses for the cut, one run with the fix ended so; three without it got another 503, so the wrong answer was not seen there.

A front may have no fresh orders 8 s after its return, and waiting for ever would stop it whenever its agent hangs. So each core says in its `Standing` whether its pool has a name, and a front with stale orders believes any that says no.

## Test

`tests/gateway/test_absences.py`, and the first of `tests/agent/test_faults_in_changes.py`.

## Cost

If its agent hangs or most gateways are lost, such a front holds requests for 8 s, and then goes by the orders that it has, unless a core knows better.
