# L14: A key that had once been brought back outlived its next deletion

State: mended. See the last section. Those before it tell of 0.4, which mended it only in part.

## How it showed

Found by a tester of the operator's tools. Gateway b was off while bob's key was deleted and listed again. Then it was taken out of b's `api-keys`, and b started.
The key worked everywhere, and nothing was said.

## Cause

A deletion follows the record that its gateway knew, so that an old disk which makes it again does no harm. This one equalled the first, and lost to the return.

## Fix

Once the gateway is level, it deletes again any such key that is in use.

That is not done for the file of `join --api-keys`. If only the state folder is restored, the file repeats an old deletion, and looks just the same.
Deleting again would then undo a return that was confirmed.

## Test

`test_a_deletion_holds_though_its_gateway_missed_the_keys_return` in `tests/agent/test_keys_evidence.py`. The rest is expected to fail in `tests/known_issues/test_keys.py`.

## Cost

A key that is brought back while the gateway that deleted it is still catching up is deleted again. A gateway that is killed before it is level does not try again.

## Attempts to break it

One broke, and is mended. On a full disk the second deletion waited for room, and then undid a return that had come in between. It is now decided once.
`test_a_deletion_that_waited_for_room_does_not_undo_a_later_return` shows it. A gateway that restarts in that state has no record of the edit, and still deletes the key again.

Another stays open. A gateway that is cut off still counts as level, so it decides before it hears of the return. Waiting for every gateway's word instead would,
for as long as one was down, undo each return that was made knowing of the deletion. The records cannot tell the two apart. It is expected to fail too.

## Since 0.5

Keys [change only by command](../api-keys.md), and the reader and writer of the file, with their tests, are gone. These cases were expected to fail:

| case | now |
|---|---|
| `test_a_joiners_deletion_holds_though_it_missed_the_keys_return` | Cannot be expressed: no key returns, and a joiner's file deletes nothing elsewhere. |
| `test_a_deletion_holds_though_its_gateway_was_cut_off_at_the_keys_return` | Passes, as `test_a_revocation_holds_though_its_gateway_was_cut_off_while_the_key_was_imported_again` in `tests/control/test_keyring.py`. |
