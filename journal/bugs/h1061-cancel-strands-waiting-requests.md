# H1061: Requests go on waiting for a change that was cancelled

State: open

## How it showed

An independent test of the fix of [H942](h942-given-up-change-keeps-the-only-ring.md) found it, and 0.5 does the same. A replacement on the only ring was waiting for a long stream, and was cancelled. The old model served again at once. But the requests that had come in the pause, and one sent just after the command returned, went on waiting for the new one, and ended `unavailable` after `--stall-s` (P265, P269).

## Cause

A request is prepared for the model that has the name when it arrives, and never changes models. The cancelled pool has no machine and gets none, but still counts as coming up. The command also returns before the fronts have followed it.

## Fix

None was tried: it was found minutes before the work ended. Such a request must be prepared again, with the old model's template and tokenizer, or else be refused at once so that its client retries.

## Test

Expected to fail in `tests/known_issues/test_outages.py`.

## Cost

None.
