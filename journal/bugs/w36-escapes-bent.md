# W36: Under a JSON grammar, `\u00e9` was bent into a control character

State: **partly mended**. `\/` is still forbidden, and so is `\u00e9` in a string that has a `pattern` or a `format`.

## How it showed

Found by a tester of the clients. SmolLM2 copied `"Jos\u00e9 Garc\u00eda"`, as Python's `json.dumps` writes it. The client got `Jos\x1b\x1b`, as a success.

## Cause

By default llguidance allows `\u` only for control characters. So a model could begin the escape, and had to finish another.

## Fix

Its option for all such escapes is set.

A raw DEL character is still forbidden too, and must be escaped. That option does not reach a string with a regex, and llguidance refuses to have `/` among the escapes, which was tried. A pattern is matched against the
decoded string, so none can allow a spelling. What is left would take a compiler of schemas and regexes of our own.

## Test

`test_a_document_is_allowed_in_either_spelling_just_if_it_is_valid`, in `tests/gateway/test_round_trips.py`. What is left is in `tests/known_issues/test_calls.py`.

## Cost

Tokens under a JSON grammar may change. An escaped key can dodge its property's schema in the grammar, and the check of the finished answer then fails it.
