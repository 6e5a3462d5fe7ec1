# T49: A busy ring kept a small machine's KV cache long after that machine had gone

State: mended

## How it showed

Seed 30049 of the simulator ran out of time. Its ring had 12 pages for 290 s, while every machine in it could hold 40.

## Cause

A cache grew only while its ring was idle, since the stages must load again. But requests queue for a small cache, so the ring was never idle.

## Fix

A cache that is at most half of both a context and what its machines hold grows after 60 s, busy or not.

## Test

`test_a_cache_that_is_far_too_small_grows_back_though_its_ring_is_never_idle`.

## Cost

Its streams pause once, while the stages load their layers again and recompute at most half a context.
