# S413: A short imported key can be found from its digest

State: open

## How it showed

From a review of this journal. `sk-1234` was found from a real gateway's folder by trying 10,000 keys.

## Cause

Digests have no salt and are quick, since every request is looked up by one, and a key's id is the start of it.

## Fix

None is possible while such a key works (P115). A gateway must tell its keys from other words with nothing but its disk, so whoever has that disk can too, whatever the digest. A slow, salted one would only turn milliseconds into minutes for 10,000 guesses. Nor is the disk needed: a real gateway answered 2,400 guesses a second.

A keyed digest does no better: its key must be on the same disk, since a gateway restarts with no operator (P78). And a key's id, which names its tenant in stored usage if it has no other, is 64 bits of the plain SHA-256. That confirms a guess whatever else is kept.

Only the key's length protects it. `relay keys import` names short keys, and those of `relay keys create` have 128 random bits.

## Test

`tests/known_issues/test_keys.py` is expected to fail.

## Cost

None.
