# H880: A stop string inside a bare number failed the request

State: mended. The answer arrives as the stop cut it, and ends `length`.

## How it showed

The audit's `trials` broke P109 with seed 8306. The model wrote `3e3`, which its schema allowed. With `"stop": "e3"`, the request ended with `invalid_output`.

## Cause

Since [W65](w65-stop-skips-the-check.md), an answer that a stop ends is checked if it reads as whole JSON. A bare number is the one document whose beginning does, and the schema did not allow `3`.

## Fix

If the check fails, and the stop fell within the number, the answer is incomplete, as a call that a stop cuts is (`front/reply/choice.py`). It does not end `stop`, since a client would take `3` for a valid answer.

## Test

`test_a_number_that_a_stop_cuts_out_of_its_schema_is_incomplete_and_no_error` and the one after it, in `tests/gateway/test_answers.py`. `trials` keeps its promises with that seed.

## Cost

None.
