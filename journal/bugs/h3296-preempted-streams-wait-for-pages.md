# H3296: With no fault, a preempted stream waits behind every other tenant's new request

State: open. Found by an independent test, in the control runs of [H3295](h3295-carried-streams-wait-for-pages.md).

## How it showed

The ring and the load were H3295's, but nothing was killed. One or two of about 15 streams stopped in mid-answer: for 45 s among 60 tenants, and for 64 s among 160.
Over 50 new requests began meanwhile. With pages to spare, no gap was over 0.7 s. 0.7 was not run.

## Cause

A sequence that has advanced gets a new `waiting_from_s` as it is preempted (`Sequence.successor`). `PageWaiters._is_behind` then holds it behind each older claim, and every tenant that is waiting has one.
It passes only its own tenant's new requests. That is the documented order, the oldest claim first, but it makes the gap as long as the queue.

The simulator confirms it. Four streams were preempted with a new age, behind 25 to 29 requests that had not begun, and each started only when no older waiter was left. Their gaps were 31 to 34 s.

## What failed

Nothing was tried for this bug alone. The attempt at H3295 backdated only the carried streams' claims, and the long gaps moved to other running streams.

## Fix

None yet, since a change of this order needs long tests under load. The proposal, which is untested:

- `PageWaiters` orders claims by standing first and by age second. A sequence that this ring preempted, or that its coordinator says was running, goes before any that has not begun. `has_output` cannot be the sign, since any client's `resume` has it.
- While such a sequence waits, no new request starts, and none preempts another running stream. The waiters that go first are then only those already admitted, so their number falls.
- A large request must still not starve. So the oldest claim that is already pressing keeps its turn, and a preempted stream waits for that one turn, not for the queue.

New requests would wait longer, and the promise that the oldest claim goes first would change.

## Test

`test_preempted_streams_get_pages_before_the_requests_that_have_not_begun`, in `tests/known_issues/test_page_waits.py`, is expected to fail.
