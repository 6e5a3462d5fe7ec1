# H3064: A shrink fails a queued request, or cuts the cache for a draft model that is not used

State: open. Found by independent tests of rings that shrink, and of trained models.

## How it showed

`relay drain` shrank a ring under a queued request of 12,000 tokens, which ended `cache_too_small` (P473). A ring that lost a machine passed over its named draft model, and yet had a cache of 8,192 tokens where 67,600 fitted (P33, P331).

## Cause

`might_fail_a_stream` knows only the streams on the first stage, and not those in coordinators' queues. `Footprint.pages_in` caps the cache at the drafter's `after_pages` even if the drafter does not fit beside that.

## Fix

Proposed: have each coordinator publish its longest open request while a smaller split is named. Give the cache all the memory if the drafter does not fit. More memory could then mean a smaller cache, so the search for a split must be checked against that.

## Test

Expected to fail in `tests/known_issues/test_shrinking.py`, for both.
