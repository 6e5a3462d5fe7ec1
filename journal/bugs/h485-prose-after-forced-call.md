# H485: A forced call in tags fails if long prose would follow it

State: open.

## How it showed

Found by an independent test of the fixes to schemas and calls. A whole, valid call under `required` ends with `invalid_output` if the model goes on for over 64 tokens.

## Cause

That text may be the rest of a file that holds the call's closing marks (W332). It is on trial until it shows which, and a trial lasts 64 tokens at most.

## Fix

None. Two changes were tried, and each makes this bug's test pass:

- Dropping a trial that grows too long. Then half a file was delivered as a success, in all four formats with tags (`test_a_file_that_holds_the_end_of_the_call_too_is_an_error`), which is worse.
- Trials of 256 tokens. That only moves the limit, and the simulated gap of [T303](t303-silent-during-a-trial.md) grew from 11 s to 44 s, which is near a stall.

## Test

`test_a_forced_call_in_tags_may_be_followed_by_long_prose`, in `tests/known_issues/test_ambiguous_outputs.py`.

## Cost

That test is expected to fail. Under `auto`, such a call arrives.
