# H57: A commit with more log-probabilities than tokens failed its request with a traceback

State: mended

## How it showed

Found by `test_fuzzed_frames_crash_no_gateway`. The request ended with `internal_error`. No sound worker sends such a commit.

## Cause

Nothing checked that the two had the same length. That did no harm until Responses' log-probabilities were read beside each token.

## Fix

A commit or a verdict has one for each token, or none. Any other drops the link, like every invalid message.

## Test

The last of `tests/ring/test_checks.py`, and the fuzzer.

## Cost

None.
