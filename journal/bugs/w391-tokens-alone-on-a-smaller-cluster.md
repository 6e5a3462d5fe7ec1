# W391: a chat that is resumed by its tokens alone on a smaller cluster ends `length` early

State: open

## How it showed

[W330](w330-answer-cut-and-called-finished.md) left it. It takes a `resume` with no fingerprint, on another cluster, whose KV cache the answer fills. A completion is safe, since its `max_tokens` says what had to fit.

## Cause

Nothing in the request says what room its answer began with, and the tokens are the same under any.

## Fix

None can be right in both cases: the same request on the cluster that began it must end `length` there. Send the `system_fingerprint`.

## Test

`tests/known_issues/test_resuming.py` is expected to fail.

## Cost

None.
