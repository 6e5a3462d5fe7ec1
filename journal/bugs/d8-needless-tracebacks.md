# D8: Nodes logged tracebacks after ordinary faults

State: mended

## How it showed

Found by a tester of the core. A gateway that returned to new settings logged a `KeyboardInterrupt`. Once, a worker that woke from a pause logged
"Future exception was never retrieved".

## Cause

The agent stopped the gateway while it was still importing, outside any handler. And only agents knew to pass over what uvloop leaves of a handshake that is given up.

## Fix

The whole of a node's start is within the handler, and workers and gateways report as agents do.

## Test

`test_a_node_that_is_stopped_as_it_starts_logs_no_traceback` in `tests/agent/test_handshakes.py`. The second could not be repeated, and only the filter itself is tested.

## Cost

None.
