# L1: One gateway's missing `api-keys` erased every key, and deleted keys came back

State: mended. See the last section. Those before it tell of 0.4, which mended it only in part.

## How it showed

A gateway that restarted without its file, or with what a power cut had left of it, replaced every gateway's keys. Restarting
`serve --api-keys`, or adding a key on a gateway that had missed a deletion, undid the deletion everywhere. A gateway with a full
disk went on taking a deleted key. Half a line, such as `relay-`, became a key.

## Cause

The keys were one text, of which the last written held. Any difference on a disk counted as the newest edit. The API read the file.

## Fix

- `cluster/keys/keyring.py`: a record for each key, which is never dropped. A deletion outranks whatever did not know of it.
- `cluster/joining/keys_file.py`: an edit is the difference from the text last taken, applied to the keys as they were known
  then. An old disk that makes it again changes nothing. A missing, empty, torn, unfinished or earlier file deletes nothing.
- `agent/key_sharing.py` syncs the operator's file, saves the roster, and only then shares the edit. It writes `api-keys` back.
- The gateway's process has its keys from the agent's memory, by the registrar's `/access`.

The state folder's file never brings a key back, since an editor's old buffer looks just like that wish. `--api-keys FILE` can,
when a text that it has never held lists the key anew. Relay must not overwrite that file, so it appends a comment that cancels the
deleted key's line. An unrelated edit keeps the comment, and so the deletion.

Two things cannot be told from an edit, and count as one: a file that is cut exactly at the end of a line, and an earlier text that
is written again with the present time. Either deletes the keys that it lacks. Neither brings one back.

## Test

`tests/agent/test_keys_file.py`; `test_a_lost_file_deletes_no_key_and_a_full_disk_keeps_none` in `test_old_disks.py`; and
`test_histories.py`, with 1,000 seeded histories and five planted bugs. `python -m tools.histories` ran 10,000, and none failed.

`test_serving_alone.py` had required that a missing file lets nobody in. It now requires that the file comes back, and that a file
with only a comment lets nobody in.

## Cost

`roster.json` gains `api_keys.records`, which grows by about 130 bytes for each key ever deleted. `keys-taken-*.json` is new. The
text of 0.3 is kept and read as the first records, so its folders need no step; 0.3 must not be run on them again. A key that is
deleted from `api-keys` by mistake must be replaced. Comments stay on the gateway where they were written.

## Attempts to break it

Three real gateways and a worker were started with 0.3, edited, and upgraded. The reading of files was tried text by text.
These broke, and were mended. Their tests are in `test_keys_file.py`.

- The upgrade shared again a key that another gateway had deleted, if `serve --api-keys FILE` still listed it.
- The first reading of `--api-keys FILE`, on a joiner or after a lost disk, brought back every deleted key in it. So did a text
  that was written before the deletion.
- An edit was ignored if its editor added no last line break, even a deletion further up. Such a line now counts unless it could
  well be part of a longer one.
- A backup from before a key was replaced, copied back with the present time, deleted the new key for good.
- A write that stops at the end of a 4 KiB block can also stop at the end of a line. That now deletes nothing. A true deletion
  of the last key that leaves exactly such a length is refused too, with a message, until the text has another length.
- NFS 4 refuses a lease unless its server has delegated the file, so the file would have seemed open for ever, and no key could
  be deleted. This is from the kernel's source, and was not run. Leases are now believed only on local file systems.

- An editor's old buffer, saved after another gateway had replaced a key, deleted the new key for good. The deleted key in such a text shows its age.
  It now deletes no key that Relay wrote into the file and no edit has listed since. The terminal says so, and the next edit of the real file can.

Two remain, in `tests/known_issues/test_keys.py`:

- A text that only lacks keys, from a cut at a line's end or a plain copy of a backup, deletes them for good. It is byte for byte
  what an operator writes to delete the newest keys. A closing line would tell them apart only if every writer kept it.
- A new text of `--api-keys FILE` that lists a deleted key brings it back. It is the one way to undo a deletion, and a tool that
  writes the whole file can take it by accident.

**An attempt to mend both failed.** We let no earlier text, and no text that is the start of the last one, delete anything, and let no text bring a key back.
Three of the six reproductions then could not even begin. In two, an operator took a leaked key out by writing what the file had said before, and the key went on
working. In the third, an operator listed a key again, and nothing happened. The meant and the unmeant have the same bytes and the same times, so one
of them must be misread. A key that is deleted by mistake is seen at once, and can be replaced. One that is kept by mistake is not seen at all.

**A second attempt narrowed the first, and left the second.** [L7](l7-old-copies-delete-keys.md) gave `api-keys` a version line, so a plain copy of a backup
that has one no longer deletes keys that arrived since from other gateways. For keys that were added on that very gateway, Relay would have to write a new
version after each edit. Then `full_disk_keeps_key.py`, which deletes a leaked key by writing what the file said before, would keep that key.
[L6](l6-another-keys-file.md) gave a revival a sign that no tool makes by accident: Relay's second comment, without its first. Asking for that sign would close the
second case. But `deleted_key_returns.py` and `admitted_old_keys.py` bring a key back by a whole new text, with the very steps of that case, and expect it to work.

With real gateways, `echo >>`, `sed -i`, a move over the file, a rewrite beside a backup, CRLF and a swapped link, as Kubernetes
makes, each took effect.

## A tenant's name that is cut short

A tester saw in history 51713 that a new last line, cut within its tenant's name, was taken under the shorter name. It looks just like a line from an editor that adds no
line break. No fix was tried. It is expected to fail in `tests/known_issues/test_keys.py`.

## Since 0.5

Keys [change only by command](../api-keys.md), and the reader and writer of the file, with their tests, are gone. These cases were expected to fail:

| case | now |
|---|---|
| `test_a_backup_that_is_copied_back_with_the_present_time_deletes_no_key` | Passes, as `test_a_backup_that_is_copied_back_deletes_no_key` in `tests/gateway/test_keys_file.py`. Its own gateway refuses the key until the line is back. |
| `test_a_tool_that_writes_the_whole_file_does_not_undo_another_gateways_deletion` | Passes, as `test_a_tool_that_writes_the_whole_file_does_not_undo_a_revocation` in `tests/gateway/test_keys_file.py`. |
| `test_a_key_is_not_taken_under_half_of_its_tenants_name` | Passes, under that name in `tests/gateway/test_keys_file.py`. A file that has no last line break when its gateway starts is still taken as it is, there alone and only until it is whole. |
