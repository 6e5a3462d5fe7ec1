# H3025: A front that is out of descriptors never finds its coordinator again

State: open. Found by an independent test of the system's limits.

## How it showed

With a hard limit of 1,024 descriptors and 1,100 clients, a coordinator restarted and the front could not dial it. All ten streams ended `stalled`, and requests got 503s for the 70 s that were watched. In a burst, 248 got a plain 500 (P110, P30).

## Cause

`Acceptor` accepts until no descriptor is left, and takes the one that the lost link frees. `MAX_IDLE_CONNECTIONS` ignores the limit. `ProcessPool._fork_helper` lets the `OSError` of `socketpair` through.

## Fix

Proposed: stop accepting some tens of descriptors short of the limit, and close the oldest idle connection there. Turn that `OSError` into a 503.

## Test

Expected to fail in `tests/known_issues/test_floods.py`. It does not cover the 500.
