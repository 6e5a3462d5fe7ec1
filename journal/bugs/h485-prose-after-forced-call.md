# H485: A forced call in tags fails if long prose would follow it

State: open.

## How it showed

Found by an independent test of the fixes to schemas and calls. A whole, valid call under `required` ends with `invalid_output` if the model goes on for over 64 tokens.

## Cause

That text may be the rest of a file that holds the call's closing marks (W332). It is on trial until it shows which, and a trial lasts 64 tokens at most.

## Fix

None yet. Dropping the trial would deliver half a file as a success, which is worse. A longer trial would leave the stream silent for longer, and only move the limit.

## Test

`test_a_forced_call_in_tags_may_be_followed_by_long_prose`, in `tests/known_issues/test_ambiguous_outputs.py`.

## Cost

That test is expected to fail. Under `auto`, such a call arrives.
