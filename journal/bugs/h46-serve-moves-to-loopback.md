# H46: After a change to `--stages 1`, the other machines could not follow `serve`

State: mended

## How it showed

Found by a tester of the operator's tools. Without `--advertise`, `serve` moved to 127.0.0.1. The other gateways went on with the old settings, and its own was outvoted.

## Cause

Whether it needs a network was worked out from its flags alone.

## Fix

It also stays on its network if its roster has other machines and it was there last time.

## Test

`test_a_serve_that_needs_no_other_machine_stays_where_those_that_it_has_can_call_it` in `tests/agent/test_late_networks.py`.

## Cost

Such a `serve` waits for its network, and keeps its nodes' ports open, until the others are removed.
