# H494: `relay remove` failed if a gateway of 0.5 was the one to answer

State: mended

## How it showed

Found by an independent test of the accounts. On a machine that was stopped for its upgrade, the new command ended with a 404.

## Cause

The agent now carries out a removal, and that of 0.5 has no such call.

## Fix

At a 404 the command records the removal itself, as that of 0.5 did.

## Test

`tests/agent/test_removal_in_an_upgrade.py`.

## Cost

Such a removal takes neither the lock nor a running gateway's last usage ([L383](l383-removal-with-a-hung-agent.md)).
