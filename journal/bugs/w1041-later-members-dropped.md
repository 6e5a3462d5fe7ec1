# W1041: A comment or a missing comma dropped an object's later members

State: mended, by [deciding by position](../guided-by-position.md). The sections below tell of the earlier rules, which that replaced.

## How it showed

An independent test of the clients found it, in 0.5 too. SmolLM2 360M wrote `{"path": "build", // the folder` and then `"dry_run": true}`, and the client got `{"path": "build"}` as a success.
In arrays of numbers, three lines `1`, `2` and `3` with no commas arrived as `[1,3]`, and a comment after an item had a `0` invented.

## Cause

Relay adds no optional key. So once an object has its required keys, any refused token closes it, and a comma before that token is taken back.
[W931](w931-items-invented-or-dropped.md) knew a missing comma only in an array, and only before a string, an array or an object.

## Fix

These are now dead ends, and the request ends with `invalid_output` (`grammar/schema/structure.py`):

- a comment after a comma that is on trial
- a key that lacks its comma, in an object that is all the model's own, could close and may take more
- any allowed item that lacks its comma, or a comment after an item, in an array that is all the model's own and may take more

[W1080](w1080-other-slips-change-values.md) adds other slips before a comma, and a key in single quotes. A key with no quotes, or one that the schema does not allow, still closes the object.
Failing at any text after a comma on trial was tried. It failed the toy's forced call in `test_a_forced_call_is_valid_in_every_format`, since a model that was driven so far means nothing by such text.
Reading on, on trial, until a declared key shows would tell them apart. That was not built: after a string the same text is already on trial for a stray quote ([W930](w930-triple-quote-cut-a-file.md)), and the two would have to be joined.

## Test

`tests/gateway/test_own_values.py`, whose properties replaced the lists of slips.

## Cost

Such requests fail, even if nothing followed the comment. Under 100 drawn schemas, at temperature 1 and for 80 tokens, the toy fails 44 answers where it failed 43. Under `{"type": "object"}` it fails the same 6 of 60.
