# T563: With several rings, a short conversation may be computed again

State: mended

## How it showed

The documents admitted it, against P112. In virtual time, a second turn of 400 tokens went to the ring with fewer streams, and computed 4 rows for each new token. P112 allows 1.2.

## Cause

No ring was asked about a prompt of under 512 tokens, so nothing held it to its pages.

## Fix

Every prompt of two pages or more is asked about, unless it shows that it is a chat's first turn. At first only chats' later turns were, to spare short completions the round trip.

A turn of a few dozen new tokens cannot keep the ratio on any ring, since the last turn's unfinished page is computed again. That is among [T306](t306-exceptions-in-the-documents.md)'s exceptions.

## Test

`test_a_short_conversation_keeps_to_its_pages_though_another_ring_has_fewer_streams`, for a chat and for a plain completion.

## Cost

With several rings, a short completion or a short chat's later turn begins a round trip later, between its gateway and up to four first stages. A silent ring delays it by 0.25 s or more.
