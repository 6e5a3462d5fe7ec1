# S413: A short imported key can be found from its digest

State: mended

## How it showed

From a review of this journal. `sk-1234` was found from a real gateway's folder by trying 10,000 keys.

## Cause

Digests have no salt and are quick, since every request is looked up by one, and a key's id is the start of it.

## Fix

A key of under 16 characters is refused: in a file, in an import, and with a 401 when it is presented, since only digests are stored. The 401 is the same whether or not the key is stored.
It stays in `relay keys list`, and can be revoked. P115 is narrowed to longer keys.

Nothing less would do. A gateway must tell its keys from other words with nothing but its disk, so whoever has that disk can too, whatever the digest. A slow, salted one would only turn milliseconds into minutes for 10,000 guesses. Nor is the disk needed: a real gateway answered 2,400 guesses a second.

A keyed digest does no better: its key must be on the same disk, since a gateway restarts with no operator (P78). And a key's id, which names its tenant in stored usage if it has no other, is 64 bits of the plain SHA-256. That confirms a guess whatever else is kept.

## Test

`test_a_short_key_stops_a_start_or_an_import_and_an_edit_does_not_add_it` and the next, in `tests/gateway/test_keys_file.py`.

## Cost

Clients with short keys need new ones. A long key can still be weak; those of `relay keys create` have 128 random bits.
