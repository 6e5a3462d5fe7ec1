# H39: A stalled reader of `relay serve`'s output stopped all repairs

State: mended

## How it showed

Found by a tester of the operator's tools. With the agent's output a full pipe, as under a stalled log shipper, its next line stopped the registrar, gossip and the keys' watcher (P4, P91).

## Cause

The terminal was written to on the event loop, and may block.

## Fix

A thread writes. The agent waits a quarter of a second for it, once, and lines beyond the next 256 are lost.

## Test

`test_an_agent_whose_output_nobody_reads_goes_on`, in `tests/agent/test_node_resilience.py`.

## Cost

Lines that a stalled reader has not taken are lost when the command ends.

## Attempts to break it

A tester of the fix did the same through standard error, where a library logs any stranger's malformed request. That now goes through such a thread too.

A tester of the core closed standard output too, and `relay serve` exited. Every command now opens `/dev/null` in place of a standard stream that is closed.
