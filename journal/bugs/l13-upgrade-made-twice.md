# L13: A state folder from before the upgrade deleted other gateways' keys

State: mended

## How it showed

Found by a tester of the operator's tools. `serve`'s folder was restored from the backup that was taken before the upgrade from 0.3. A key that had been added on
another gateway under 0.3, and had worked since, was deleted everywhere.

## Cause

The old disk made [L8](l8-deletion-during-upgrade.md)'s first comparison again, with a file that had been edited since, and before it had heard from anybody.

## Fix

Those deletions go into the roster as withheld. The first gateway that is level makes them, and only if no roster says that the comparison has been made.

## Test

`test_a_disk_from_before_the_upgrade_asks_whether_it_has_been_made` in `tests/agent/test_keys_evidence.py`.

## Cost

The roster's keys have new fields, `withheld` and `is_upgraded`. A key that was taken out during the upgrade can work on another gateway for up to a second after that opens.
One that is taken out of the file just as such an old folder is restored is not deleted on the others.

## Attempts to break it

One broke, and is mended. At first only `serve` knew of the withheld deletions, so if it went down before it was level, the others opened without them.
`test_any_gateway_that_is_level_makes_the_deletions_of_the_upgrade` shows it.
That in turn deleted a key that was listed again before the others came. Listing it now counts as bringing it back: see `test_a_key_that_is_listed_again_during_the_upgrade_stays`.
At first any text could do that, even a backup, which so undid a real deletion. Only a new one can now, as for any deleted key. The test that follows that one shows it.

## Since 0.5

Keys [change only by command](../api-keys.md), and the reader and writer of the file, with their tests, are gone. This can no longer happen.
