# S413: A short imported key can be found from its digest

State: open

## How it showed

From a review of this journal. `sk-1234` was found from a real gateway's folder by trying 10,000 keys.

## Cause

Digests have no salt and are quick, since every request is looked up by one, and a key's id is the start of it.

## Fix

None: a stored digest cannot be made again without its key. It takes a gateway's disk, or a list of ids. `relay keys import` names short keys, and those of `relay keys create` have 128 random bits.

## Test

`tests/known_issues/test_keys.py` is expected to fail.

## Cost

None.
