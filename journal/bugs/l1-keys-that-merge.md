# L1: One gateway's missing `api-keys` erased every key, and deleted keys came back

State: mended. Each key is a record of its own, and only a whole, new text of a file deletes one.

## How it showed

A gateway that restarted without its file, or with what a power cut had left of it, replaced every gateway's keys. Restarting
`serve --api-keys`, or adding a key on a gateway that had missed a deletion, undid the deletion everywhere. A gateway with a full
disk went on taking a deleted key. Half a line, such as `relay-`, became a key.

## Cause

The keys were one text, of which the last written held. Any difference on a disk counted as the newest edit. The API read the file.

## Fix

- `control/joining/keyring.py`: a record for each key, which is never dropped. A deletion outranks whatever did not know of it.
- `control/joining/keys_file.py`: an edit is the difference from the text last taken, applied to the keys as they were known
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
