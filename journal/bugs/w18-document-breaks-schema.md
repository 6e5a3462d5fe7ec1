# W18: A finished JSON answer broke its schema, and was a success

State: mended. A finished answer is checked, as a tool call is.

## How it showed

Found by a tester of the clients. SmolLM2 wrote `{"rate": 0}` under `0 < rate <= 0.5`, and one key twice under `minProperties: 2`. Both ended with `stop`.

## Cause

Only the grammar held an answer to its schema. llguidance allows an excluded whole number if the other bound is less than one away, and counts a repeated key twice.

## Fix

When the model ends an answer, a validator that shares nothing with the grammar reads it, and a flaw ends the request with `invalid_output`. Such a bound is also
moved inwards by a billionth, so that the commonest case gets a valid answer and not an error. That helps strict tools too.

## Test

`tests/gateway/test_answers.py`, and the excluded numbers in `tests/gateway/test_schema_numbers.py`.

## Cost

The last chunk of such an answer waits for a helper process. There is a new error code. `format` is left to the grammar, since the drafts make it only a note.

## Attempts to break it

**Broken, and mended.** A tester of the fixes killed the gateway's helper while it had the check. A valid answer ended with `invalid_output`, or a call with
`invalid_tool_call`, from which no client resumes. Now a second helper is asked. If that fails too the error is `unavailable`, and the unchecked tokens are not committed.
So a request that really is too costly takes two helpers' time before it is refused. The tests are `test_a_question_outlives_a_helper_that_is_killed_with_it` and
`test_a_check_that_cannot_be_made_is_no_verdict_and_the_answer_can_be_resumed`.

**Broken, and mended.** By reading: a stream was silent while its check waited for a paused helper. It now gets comments (`test_a_stream_is_kept_alive_while_its_check_waits`).

**Broken, and mended.** From a tester's lead: a check that passed its helper's limits said that it could be resumed, and then failed so on every gateway. A helper's death had no cause.
Now a helper writes to its socket as a limit ends it. That is `too_costly`, with a 400, and a death without a word is `unavailable`. So a request whose two helpers were killed as they prepared it
gets a 503, and no longer a 400. The tests are `test_a_check_that_passes_its_limits_does_not_say_that_it_can_be_resumed` and `test_a_question_is_blamed_only_if_its_helpers_ended_of_themselves`.
