# L6: `serve --api-keys` with another file deleted the first file's keys

State: mended

## How it showed

Found by a tester of the operator's tools. After `serve --api-keys prod`, then `test`, then `prod` again, every key of `prod` was refused
for good. Taking out Relay's comment, which was the documented way to bring a key back, did nothing. Saving the file with a byte-order
mark deleted its first key.

## Cause

L6, [L7](l7-old-copies-delete-keys.md) and [L8](l8-deletion-during-upgrade.md) share one. An edit is the difference between two texts, and Relay
took the last text that it had read for the one that the author began from, without asking whether it was. Here it was another file's.

Taking out the comment restored a text that the file had held before. That is refused, since a tool that writes its template again does the same.

## Fix

A missing line is a deletion only if the text's author had that line: the text is of the same file, whole, no older than the last, and was not
begun before the line arrived. `cluster/joining/keys_file.py` holds the rule.

- Each path has its own record. A file that was not read before deletes nothing, and the terminal says how many other keys stay valid elsewhere.
- Relay appends two comments for a deleted key. Taking out the first leaves a text that the file has never held, which brings the key back.
- A byte-order mark is no part of a key.

We tried letting a known text bring back a key that this same file had deleted, once it was written twice. It was dropped: a tool that
restores its template every half hour would bring back a leaked key that had been taken out by hand.

## Test

In `tests/agent/test_keys_evidence.py`: `test_one_file_is_never_an_edit_of_another`, `test_a_byte_order_mark_is_no_part_of_a_key` and
`test_taking_out_the_note_brings_a_key_back_and_a_tools_usual_text_never_does`. The seeded histories save one edit in ten with the mark.

## Cost

`keys-taken-serve.json` and `keys-taken-join.json` have a digest of the path in their names. A key that is left out while the file is also
renamed stays valid on other gateways, until it is deleted from `api-keys`.

## Attempts to break it

A tester of the fixes copied an unchanged, read-only file to another path, and a key of it that had been deleted came back on every gateway. The fix
had caused that: the new path had an empty record, and a first reading with a later time could bring keys back. Now a text that this gateway has read at any other path
brings none back, and a new file's first text, edited or not, brings back no key that another of its files still listed. Taking out Relay's comment does.

We first let no first text bring a key back. But `admitted_old_keys.py` gives `serve` a new file with a deleted key, and expects that to work.
So a new text with a deleted key still counts, at any path, which is [L1](l1-keys-that-merge.md)'s open case.
The test is `test_a_copy_at_another_path_brings_no_key_back`. `keys-taken-*.json` has a new field, `held_elsewhere`.

## Since 0.5

Keys [change only by command](../api-keys.md), and the reader and writer of the file, with their tests, are gone. This can no longer happen.
