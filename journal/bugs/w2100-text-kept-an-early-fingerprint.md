# W2100: A stream that waited for its first ring had the wrong fingerprint on most of its text

State: mended. It was in no release.

## How it showed

By reading. A request that comes before any ring is known learns its context later, and its fingerprint then gains `_cut`. The template for bare text was made as early as the first keep-alive, and kept.
So the first and last chunks had the new fingerprint, and those between had the old. A `resume` with that one would not get the room that its answer began with.

## Fix

A reply forgets its templates when its fingerprint changes.

## Test

`test_text_has_the_fingerprint_of_a_ring_that_came_after_a_keep_alive` in `tests/gateway/test_bare_text.py`.

## Cost

None.
