# T563: With several rings, a short conversation may be computed again

State: partly mended

## How it showed

The documents admitted it, against P112. In virtual time, a second turn of 400 tokens went to the ring with fewer streams, and computed 4 rows for each new token. P112 allows 1.2.

## Cause

No ring was asked about a prompt of under 512 tokens, so nothing held it to its pages.

## Fix

A chat's later turn is asked about, however short it is.

A plain completion does not show that it is a later turn. Asking about each would add a round trip and four messages to every request, to save at most a trip's work on a few. We left that.
Nor can a turn of a few dozen tokens keep the ratio on any ring, since the last turn's unfinished page is computed again.

## Test

`test_a_short_chat_keeps_to_its_pages_though_another_ring_has_fewer_streams`. The same for a plain completion is expected to fail, in `tests/known_issues/test_time.py`.

## Cost

With several rings, a short chat's later turn begins a round trip later, between its gateway and the first stages.
