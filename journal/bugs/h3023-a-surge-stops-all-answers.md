# H3023: At three times its capacity a front answers nobody, and running JSON answers fail

State: open. Found by an independent test of the system's limits.

## How it showed

A front that serves 300 requests a second was sent 1,000, by 10,000 tenants. Clients that waited 10 s got no answer for 40 s. Four JSON answers that had begun earlier stood still for over a minute, and two failed with `unavailable` (P96, P69).

## Cause

Requests wait for a helper in one line, in order of arrival, for up to 80 s (`ProcessPool.run`). Callers that have hung up stay in it, and an open stream's schema check joins its end. `Room` sees only the loop's lateness, and takes the thousands that are open by then as its size.

## Fix

Proposed: give open streams' checks first place, and never fail one for its wait. Refuse new requests once the line is a second or two long, and drop callers that have left.

## Test

Expected to fail in `tests/known_issues/test_floods.py`, in which a check waits 30 s behind 3,000 requests. It does not cover callers that have left.
