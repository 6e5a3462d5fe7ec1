# S302: `relay keys revoke -` exited 0, and a key that it was given still worked

State: mended

## How it showed

An independent test of the operator's tools piped in the id of a key that was only in a file, and then three ids on one line.

## Cause

A word that was no id of the cluster's was revoked as a key. The words after the first were taken for a tenant.

## Fix

`cli/common/piped_keys.py` takes a second word only if it is that key's tenant or a plain word, and refuses any other line before it revokes anything. A word that looks like an id, but is none of the cluster's, may also be a short key. So it is revoked as one, and the command fails and says what to give instead.

## Test

`tests/gateway/test_piped_keys.py`.

## Cost

Revoking a file's key of 8 to 16 hex digits works, but exits 1.
