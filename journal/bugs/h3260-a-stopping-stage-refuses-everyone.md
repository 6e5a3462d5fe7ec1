# H3260: SIGTERM to a stage with no spare refuses new requests for as long as one stream lasts

State: open. Found by an independent test of the core under faults.

## How it showed

The other machines could hold the model, and one long stream was open. Every new request and `/health` got a 503, "a ring is starting", for the 50 s that were watched. That can last ten minutes, where a crash costs under 20 s. With `relay drain` first, none was refused (P32, P401).

## Cause

A ring does not shrink for a worker that cannot stay, [by design](../fitting-rings.md), so the only ring runs dry. `diagnose` has no case for that.

## Fix

Proposed: shrink the only ring if its streams have not ended after a few seconds, and until then say that a machine is stopping.

## Test

Expected to fail in `tests/known_issues/test_shrinking.py`, for the refusal.
