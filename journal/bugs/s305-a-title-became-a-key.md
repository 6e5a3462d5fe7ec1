# S305: A title, a header row or a name before a UUID became a key

State: mended

## How it showed

An independent test of the operator's tools imported files as people write them. `Bearer Production`, `token` and `globex` were then served, and a real key was listed as a tenant. `KEY:tenant` became one key, and keys between `/*` and `*/` stayed valid.

## Cause

Any word was a key, but for a short list. The upgrade from 0.3 and 0.4 took any word with a letter or digit.

## Fix

`cluster/keys/key_shapes.py` says what is no key: a plain word, a number, a date, a column's name, or the first of a swapped pair. Files, the upgrade and a core's look-up all ask it. The last matters because only digests are stored, so a word that 0.5 took can be recognized only when a client sends it. The terminal then names its id.

Joined words such as `acme-corp` cannot be told from a weak key such as `open-sesame` by their shape. They are refused where a title stands, above a generated key. Refusing them everywhere would have stopped most files that were written by hand.

## Test

`test_a_title_a_header_or_a_muddled_pair_is_never_a_key` and the four after it in `tests/gateway/test_keys_file.py`, and `test_words_that_were_taken_for_keys_are_named_and_dropped` in `tests/agent/test_old_keys.py`.

## Cost

A client whose key is a plain word, such as `secret`, needs another. A title of joined words is still a key if every key below it is as weak, or if an earlier version stored it.
