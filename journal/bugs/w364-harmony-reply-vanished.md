# W364: In Harmony, a call or an answer became an empty reply

State: mended.

## How it showed

Found by an independent test of the clients. A call `to=repo_browser.open_file`, or text after a header with no `<|message|>`, was an empty `stop`. A `final` header with the word `analysis` sent the answer to the reasoning.

## Cause

An unknown recipient without `functions.` counted as a thought, and an unfinished header was dropped.

## Fix

JSON for any tool is a call, which the client answers. If the model ends its turn in a header, what follows the channel is its text.

## Test

`test_text_after_a_header_that_lacks_its_last_mark_is_the_answer`, in `tests/gateway/test_whole_values.py`, and `test_reasoning_text_and_calls_are_told_apart`, in `tests/gateway/test_families.py`.

## Cost

Bare code for Harmony's own `python` is still reasoning.
