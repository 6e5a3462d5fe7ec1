# S410: A key that was deleted under 0.3 or 0.4 can come back from a copy of that time

State: open

## How it showed

From a review of this journal. On a real gateway, a key that was deleted at the upgrade was served once a roster of 0.4 turned up in which it had been brought back. And a backup of 0.3's file lists deleted keys, which work if it is imported or given to `--api-keys`.

## Cause

0.4 could bring a key back, so a later copy outranks a deletion. 0.3 recorded no deletion at all.

## Fix

None yet. We tried making each deletion a revocation once the gateways have synced. That lost a key which was rightly in use in 3 of 2,500 random histories, and P115 keeps keys as well as deletions. Nothing tells a backup's deleted key from a new one. `relay keys revoke` ends either for good.

## Test

`tests/known_issues/test_keys.py` is expected to fail.

## Cost

None.
