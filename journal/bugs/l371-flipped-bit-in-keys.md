# L371: One flipped bit in a gateway's keys moved a key to another tenant, on every gateway

State: mended

## How it showed

An independent test of the operator's tools changed `acme` to `acmd` in one gateway's `keys/`. The key then outlived `relay keys revoke --tenant acme`.

## Cause

The file had no checksum, so damage that still parsed was merged as news.

## Fix

`agent/checked_files.py` puts a checksum among the fields of `roster.json` and of each file of keys. One that fails it counts as lost: a start sets it aside and says so, and a running gateway writes it again.

## Test

`tests/agent/test_flipped_bits.py` flips every bit.

## Cost

A file from 0.5 is unchecked until it is next written. Whoever edits one by hand must delete its `checksum`.
