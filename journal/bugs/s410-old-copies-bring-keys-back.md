# S410: A key that was deleted under 0.3 or 0.4 can come back from a copy of that time

State: open

## How it showed

From a review of this journal. On a real gateway, a key that was deleted at the upgrade was served once a roster of 0.4 turned up in which it had been brought back. And a backup of 0.3's file lists deleted keys, which work if it is imported or given to `--api-keys`.

## Cause

0.4 could bring a key back, so a later copy outranks a deletion. 0.3 recorded no deletion at all.

## Fix

None is possible while P115 keeps every key, as well as every deletion. In each case two histories leave the same bytes, and want opposite answers.

| what the gateway has | it must take the key, if | it must refuse it, if |
|---|---|---|
| A deletion from 0.4, and then a copy with the key at a later generation | The operator put the key back before the upgrade, and the first disk was an old one | An image that still ran 0.4 took it from a stale file afterwards |
| 0.3's last text, and a file with a key that it lacks | The key is new | The key was deleted under 0.3 |

0.4's records have no time, and 0.3 kept only its last text. We tried making each deletion a revocation once the gateways have synced: that lost a key which was rightly in use in 3 of 2,500 random histories.

No key that `relay keys revoke` has ended comes back in either way.

## Test

`tests/known_issues/test_keys.py` is expected to fail.

## Cost

None.
