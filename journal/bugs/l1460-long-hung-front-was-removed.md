# L1460: A front that had hung for ten seconds was removed without `--force`

State: mended

## How it showed

An independent test froze a front's machine during a request, and ran `relay remove` once the cores had dropped its links. It exited 0, and the request could no longer be billed (P113).
That is the usual case, since nobody notices a hang within ten seconds. A command that had just been refused passed when it was run again.

## Cause

The fix of [L1052](l1052-removed-front-loses-its-last-usage.md) took a front with no link and no calls for one that is gone.

## Fix

A core remembers each front whose link it dropped for silence while requests were open on it, until that front is back. Its status has them as `hung_fronts`, and a removal treats them as linked.

Since 0.8, [statements](../usage-statements.md) do this instead.

## Test

`test_a_front_that_hangs_in_a_request_is_not_taken_for_gone_once_its_links_are_dropped` in `tests/agent/test_keeping_usage.py`.

## Cost

A front that loses power or its network during requests looks the same, so its removal needs `--force` too. For a coordinator that restarts, see [L1760](l1760-restarted-coordinator-forgot-a-hung-front.md).
