# W60: A refused comma lengthened a finished value

State: mended. What replaces a refused token keeps each value that the token finished.

## How it showed

Found by comparing SmolLM2's free answers with its constrained ones. Under a schema with only `query`, `{"query": "cats", "page": 2, "limit": 10}` arrived as `{"query": "cats, page: 2, limit: 10"}`, as a success.
And `{"price": 20, "currency": …}` became `20.000000000000002000…`, until `length`.

## Cause

`",` is one token. A mask forbade it for its comma, and the next best token was a comma inside the string. After a number, it was a point or a digit.

## Fix

[The recognizer](../recognizer.md) reads the refused token as far as the last string, number, array or object that it finishes. The replacement must agree with it up to there (`grammar/tokens.py`).

## Test

`test_a_refusal_never_lengthens_a_finished_value` and the one after it, in `tests/grammar/test_tokens.py`.

## Cost

None is known. A grammar in Lark or GBNF, and a regex, still have masks, and know nothing of values.
