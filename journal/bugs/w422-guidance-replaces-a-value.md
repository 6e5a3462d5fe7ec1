# W422: Guidance replaces a value that the schema does not allow, and does not say so

State: partly mended. A number is no longer replaced. For strings and arrays, attempts failed.

## How it showed

Found while fixing [W335](w335-finished-value-was-lengthened.md). 450 becomes 45 under `maximum: 100`, and a string is cut at its `maxLength`. `"warn"` becomes the listed `"warning"`. A character that breaks a pattern or a format is replaced, and an array is filled to its `minItems`.

## Cause

That is how a model that has not followed the schema is brought back to it, in any server.

## Fix

A number that the schema does not allow was on trial already. That trial now goes on past the number's end. If the model goes on with its document, to the next key or the end of its object, it meant that number, and the request ends with `invalid_output`.
If it strays from JSON first, or ends an array short of its `minItems`, it is guided as before (`grammar/schema/scalars.py`).

## What was tried

The same rule was counted for strings, by letting the toy go on freely wherever the guide closed one. These many of 200 answers would fail:

| the model itself | under the audit's schema | under drawn schemas |
|---|---|---|
| ends a wrong number at a comma or a bracket | 13 | 25 |
| and goes on to a key or a brace (chosen) | 1 | 19 |
| closes a string later than the guide did | 100 | 156 |
| and goes on to a key or a brace | 44 | 82 |

So `maxLength` would no longer bound a model, which is what it is used for.

Failing the request for a listed string that stops inside a word was tried. It raised the toy's failures from 127 to 171 of 300, mostly for beginnings such as `"er"` and `"w"` that the guide itself had written.
Failing only between words broke plain classifiers ([H593](h593-plain-enum-failed.md)).

A stream must go on alike from its tokens alone, and those do not show which the guide chose. So the model's own value cannot be told from one that it was driven to. To fail at every refusal would be to check, and not to guide.

## Test

`test_a_number_that_its_schema_does_not_allow_is_not_replaced`, in `tests/gateway/test_whole_values.py`.
`test_a_string_that_its_schema_does_not_allow_is_not_replaced`, in `tests/known_issues/test_ambiguous_outputs.py`, is expected to fail.

## Cost

A model that has not been told a number's bounds fails where it was given another number. The schemas of `relay bench` no longer bound numbers.

A client that wants the model's own string or nothing can leave the limit out of the schema, and check it itself.
