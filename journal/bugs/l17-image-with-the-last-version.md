# L17: A machine image that still had 0.3 replaced an upgraded cluster's keys

State: mended

## How it showed

Found by a tester of the operator's tools. `serve`'s machine was restored from before the upgrade, and booted. An upgraded gateway then took a leaked key again,
and refused a newer one.

## Cause

The keys from before the upgrade rest on 0.3's one text, and a later text from any version won. That is needed while gateways are upgraded one by one.

## Fix

Once a gateway is level, none runs 0.3, so it marks the text as final. A final text outranks any other.

## Test

`test_an_image_that_still_has_the_last_version_changes_no_key` in `tests/agent/test_keys_evidence.py`.

## Cost

The roster's keys have a new field, `is_final`. Edits on a gateway that is taken back to 0.3 no longer reach the others.

## Attempts to break it

One broke, and is mended. After an upgrade was undone and tried again, a worker's sealed roster from the first try outranked the edits in between.
A worker's copy now brings neither mark. `test_a_workers_copy_from_an_upgrade_that_was_undone_changes_no_key` shows it.

## Since 0.5

Keys [change only by command](../api-keys.md), and the reader and writer of the file, with their tests, are gone. The rule about 0.3's text stays: `test_an_image_that_still_ran_0_3_does_not_replace_an_upgraded_clusters_keys` in `tests/agent/test_old_keys.py`.
