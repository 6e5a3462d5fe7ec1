# W334: Under `nullable: true`, the model's `null` became `1`

State: mended.

## How it showed

Found by an independent test of the clients. SmolLM2 wrote `"line": null` by itself, and `"line": 1` under the schema.

## Cause

Neither the guide nor the validator knew OpenAPI's word, and an unknown keyword is a note.

## Fix

It is put into JSON Schema's words before either sees it, beside a type, an `enum`, a `$ref` or a union (`front/tools/older_schemas.py`). The formats with tags use it too, where a null had arrived as the string `null`.

## Test

`test_a_null_that_is_allowed_by_nullable_arrives`, in `tests/gateway/test_whole_values.py`.

## Cost

None. A schema in Lark's `%json` is still llguidance's to read.
