# L12: A slow writer of the keys file went unseen, and its last keys were deleted

State: mended

## How it showed

Found by a tester of the operator's tools. `(echo alice; sleep 1.5; echo bob) > FILE` deleted bob's key if the file was another user's, as under the systemd unit
or in Docker. With Relay's own file it did so if the writer ended just after Relay had read.

## Cause

Relay asks for a lease to learn whether anybody is writing. Only the owner may, and a refusal for that reason was taken for "nobody".
And it asked after reading, so the answer could be about a later text.

## Fix

Where a lease says nothing, inotify tells of each write and close. A text counts as finished only if it is still there after the answer.

## Test

`test_a_slow_writer_of_another_users_file_deletes_only_what_it_leaves_out` and `test_a_writer_who_finishes_just_after_a_look_loses_no_key` in
`tests/agent/test_keys_evidence.py`.

## Cost

One inotify instance for such a file. It cannot see a writer on another machine, or one that opened the file before Relay started, and those are as in [L1](l1-keys-that-merge.md).

## Attempts to break it

One broke, and is mended. After `touch -cm` or `truncate(2)` no close follows, so the file seemed open until its next edit. A change now counts only while
somebody has it open. `test_another_users_file_is_not_open_for_having_been_cut` shows it.

## Since 0.5

Keys [change only by command](../api-keys.md), and the reader and writer of the file, with their tests, are gone. This can no longer happen.
