# L13: A state folder from before the upgrade deleted other gateways' keys

State: mended

## How it showed

Found by a tester of the operator's tools. `serve`'s folder was restored from the backup that was taken before the upgrade from 0.3. A key that had been added on
another gateway under 0.3, and had worked since, was deleted everywhere.

## Cause

The old disk made [L8](l8-deletion-during-upgrade.md)'s first comparison again, with a file that had been edited since, and before it had heard from anybody.

## Fix

Those deletions are saved but withheld until the gateway is level. They are made only if no roster says that the comparison has been made.

## Test

`test_a_disk_from_before_the_upgrade_asks_whether_it_has_been_made` in `tests/agent/test_keys_evidence.py`.

## Cost

The roster's keys have a new field, `is_upgraded`. A key that was taken out during the upgrade can work on another gateway for up to a second after that opens.
