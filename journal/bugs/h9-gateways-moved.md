# H9: Gateways that had all changed address never met again

State: mended. A new token from any one of them is enough.

## How it showed

Three gateways came back at new addresses, two of them with a new token from the third. Their APIs stayed closed for ever.

## Cause

Gossip dialled only the addresses in the roster.

## Fix

While any gateway is missing, gossip also dials the addresses in the machine's token, `--via` among them, until each has answered.

## Test

`test_gateways_that_have_all_moved_meet_by_way_of_a_token` in `tests/agent/test_old_disks.py`.

## Cost

None.

## Attempts to break it

Only read, and its test run again. Nothing was found.
