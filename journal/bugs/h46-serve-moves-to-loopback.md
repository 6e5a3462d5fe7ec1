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

Such a `serve` waits 30 s for a network that is missing, and keeps its nodes' ports open, until the others are removed. With other gateways it waits for as long as it takes.

## Attempts to break it

One broke, and is mended. A laptop that somebody had once joined never started offline. It now goes to loopback after 30 s, and then needs `--advertise` for spares
to call it again. The same test shows it.
