# L7: A backup with its own time, or an editor's buffer, deleted newer keys

State: mended. See the last section. Those before it tell of 0.4, which mended it only in part.

## How it showed

Found by a tester of the operator's tools. After an upgrade or a rejoin, a backup of `api-keys` that was put back by `cp -p` deleted every
newer key, and one from 0.3 brought a deleted key back. An editor that saved one added line deleted a key that another gateway had added meanwhile.

## Cause

As in [L6](l6-another-keys-file.md), the text was compared with one that its author never had. An earlier time counted only if this disk remembered the text.
A buffer was recognised only by a deleted key in it.

## Fix

- Any text with an earlier time than the last deletes nothing. Its new lines still count, so that a backup can restore a lost cluster's keys.
  One from before the last edit under 0.3 adds none. If the last time lies in the future, it is not believed.
- A buffer that lacks the newest key and adds another is, byte for byte, an operator replacing that key. So the file must carry the difference:
  Relay writes a version line with other gateways' keys (`cluster/joining/arrivals.py`). A text deletes such a key, or undoes a change of its tenant,
  only if it has a trace of that arrival or a later one. A text with no version also deletes it if that is all it does, or if it was written afresh,
  since tools that write whole files keep no comment.
- The histories then found that an edit which was cut just before a line break deleted the rest. It now counts as unfinished.

What no text shows stays out of reach. A plain copy of a backup from 0.3 lists keys whose deletion was never recorded, and brings them back. So does
one with its own time, on a disk that has not yet heard of the last edit under 0.3. Of two editors on one gateway's file, the last to save wins.

## Test

The tests of backups and editors in `tests/agent/test_keys_evidence.py`. `tools/histories.py` now draws editors that stay open, backups from a disk's
earlier lives, and folders and backups of 0.3. None of 20,000 histories fails, and two more planted bugs are caught.

## Cost

`api-keys` may have one more comment. A deletion is refused, with a message, if its file bears an earlier time than the last, or if it drops the version
line, deletes another gateway's newest key and changes something else, all at once. `keys-taken-*.json` has `arrivals` in place of `unseen`.

## Attempts to break it

A tester of the fixes opened an editor on a new cluster's `api-keys`, which had no version line yet, and added a key on another gateway. Saving the text
unchanged, or with every key replaced, deleted that key: it passed for a text that was written whole. Now every `api-keys` that Relay creates, on the first
gateway or a joiner, has a version line from the start, and every arrival renews it. A script that reads the file must skip comments.
The test is `test_nor_does_one_on_a_file_that_relay_has_just_made_delete_the_first_key_to_arrive`.

## What is left

Both have tests in `tests/known_issues/test_keys.py`.

- A file that comes from 0.3, or that its operator wrote whole, has no version line until a key arrives. An editor that was opened on it before then can
  still do the above. Its text is the very one that a tool writes to delete that key, and sparing the key would leave such a tool no way to delete it.
- A plain copy of a backup from 0.3 brings back the keys that were deleted under 0.3.

## Since 0.5

Keys [change only by command](../api-keys.md), and the reader and writer of the file, with their tests, are gone. These cases were expected to fail:

| case | now |
|---|---|
| `test_a_plain_copy_of_a_backup_does_not_undo_a_deletion_under_the_last_version` | Passes, as `test_a_backup_in_the_old_files_place_changes_nothing_and_the_commands_are_named` in `tests/agent/test_old_keys.py`. 0.3 recorded no deletion, so an operator who imports such a backup, or gives it to `--api-keys`, does get its keys. |
| `test_an_editor_on_a_file_with_no_version_line_deletes_no_key_that_arrived_meanwhile` | Cannot be expressed: no key arrives in any file, and no text deletes one. |
