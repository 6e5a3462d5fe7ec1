# L8: A key that was deleted during the upgrade stayed valid on other gateways

State: mended

## How it showed

Found by a tester of the operator's tools. With the cluster down for the upgrade from 0.3, a key was taken out of `serve --api-keys FILE`.
`serve` then refused it, and every other gateway took it.

## Cause

0.3 kept no record of the file, so the first reading compared it with nothing. See [L6](l6-another-keys-file.md) for the rule.

## Fix

At the first start after the upgrade, the file is an edit of the text that 0.3 last shared, if it is later than that text and has one of its
keys, or the same tenants. Otherwise it deletes nothing, and the terminal says how many other keys stay valid.

## Test

`test_an_edit_of_an_operators_file_during_the_upgrade_counts` in `tests/agent/test_keys_evidence.py`.

## Cost

Such a file also deletes keys that were added on other gateways under 0.3, as any restart of 0.3 did. Nothing recorded where a key was added.
Listing one in the file brings it back.

## Since 0.5

Keys [change only by command](../api-keys.md), and the reader and writer of the file, with their tests, are gone. An edit during the upgrade is not taken, and the gateway names the `relay keys revoke` that is still needed.
