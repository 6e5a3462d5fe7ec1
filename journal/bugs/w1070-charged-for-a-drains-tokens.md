# W1070: A drain charged a slowed stream's limit for all of its `max_tokens`

State: mended

## How it showed

From an independent test of the fix of H1032. A tenant with 2,200 tokens a minute asked for 12,000, its ring's worker was drained, and it hung up at about 2,700. Its next request got a 429 with a `Retry-After` of 213 s. With no drain that was 9 s. Its bill was right.

## Cause

A draining ring computes a slowed stream to its end. All that a ring had made counted against the limit at once, and output is never refunded.

## Fix

A slowed stream's output counts only as far as 512 tokens beyond those that have been sent, as it does with no drain. That `Retry-After` is now 16 s.

## Test

`test_a_slowed_stream_is_charged_as_it_is_sent_however_far_its_ring_has_run_ahead` in `tests/gateway/test_tenant_limits.py`.

## Cost

What a draining ring computes beyond that, and nobody reads, counts against no limit.
