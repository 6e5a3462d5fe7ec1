# L11: After `--api-keys FILE` was restored, lost or torn, its next edit deleted the newer keys

State: mended

## How it showed

Found by a tester of the operator's tools. A backup was put back with its own time, as the documents say, and deleted nothing. Later `echo dave >> FILE` deleted
every key that the backup lacked, on every gateway.

## Cause

Relay repairs `api-keys`, but leaves an operator's file alone. So it compared the next text with one that its author had never had.

## Fix

It remembers which keys the flawed text lacked. If the next sound text lists none of them, they stop being that file's, and are not deleted.
The terminal says so. Three texts still delete: one that lists some of them, one with no key at all, and, for a tenant, one that gives it a new key.
A new text whose only flaw is its time, or its last line break, may be meant. So touching the one, or ending the other, carries out what it says.

## Test

`test_an_edit_of_a_flawed_file_deletes_only_what_its_author_had` in `tests/agent/test_keys_evidence.py`.

## Cost

Whoever removes the file, and over half a second later writes one with other tenants, no longer deletes the old keys elsewhere. That gateway refuses them.
The record of a file has a new field.

## Attempts to break it

Two broke, and are mended. At first only a text that Relay had read counted as a backup, so one from under 0.3 did not. And a file's only key, if it had
no tenant, could no longer be replaced by way of an empty file. `test_the_only_key_can_be_replaced_by_way_of_an_empty_file` shows that.

## Since 0.5

Keys [change only by command](../api-keys.md), and the reader and writer of the file, with their tests, are gone. This can no longer happen.
