# H922: A retiring pool closed, though a stream needed its larger KV cache

State: mended

## How it showed

An independent test of the core saw it in one of two runs. During a change to a smaller KV cache, the core was killed. An open stream went on in the new pool, and ended `cache_too_small` at 1,192 of 1,300 tokens (P110, P267).

## Cause

After the restart, the stream went to the pool that was up first, where it fitted as yet. A stream that fills a cell moves to a larger one. But the old pool had no stream left, and so had closed.

## Fix

A front tells a retiring pool that it is still needed while one of its streams runs in a cell that lacks the room it was promised.

Choosing the cell by the stream's final length would not do: the old pool may be down just when the choice is made.

## Test

`test_a_retiring_pool_is_kept_for_a_stream_that_will_outgrow_the_next`.

## Cost

The old pool keeps one ring until such a stream ends, within its usual hour. If the stream moves back, its text may be read again.
