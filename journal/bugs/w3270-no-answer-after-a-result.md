# W3270: With thinking on, SmolLM3 gave no answer after a tool's result

State: mended. It was never released.

## How it showed

Found by an independent test of stock clients with SmolLM3-3B. After one call and its result, the reply had no content, or was a call that nobody had asked for: 8 of 8 times, against 1 of 8 in 0.7's wording.

## Cause

The first fix of [T3082](t3082-first-result-rewrote-the-prompt.md) showed a past call after the thought that the client sent back, if any, and its result as a bare turn of the user's. It had not been compared with 0.7.
The model copies the turn before. After a call with no thought it calls again, and after a short thought it writes its answer as a thought and stops.

## Fix

A past call follows an empty thought, as the template itself writes it under `/no_think`, and a result follows "The tool returned: ", as in 0.7. The system message stays the template's.
The options and their numbers are in [wording a tool's result](../wording-a-result.md).

## Test

`test_a_call_in_text_has_one_empty_thought_and_its_result_is_marked`, in `tests/gateway/test_rewording.py`. It holds the wording; no test runs the trained model. The test that found the bug now has 0 of 8 wrong.

## Cost

- The model seldom thinks after a result, where in 0.7 it mostly did. Its replies are far shorter. Tasks that need long reasoning after a result were not measured.
- A thought that a client sends back with a call is not shown, as in 0.7, so that call is computed again.
