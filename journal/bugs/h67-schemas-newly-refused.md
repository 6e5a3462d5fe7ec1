# H67: Schemas that 0.4.0 served got a 400

State: mended. They are put into the validator's words.

## How it showed

Found by giving 267 schemas, most of them Zod's, to both versions. JavaScript's patterns `^[\w-.]+$`, `^{a}$` and `[^]` were refused, and so were `"required": true` on a property and a name that `required` lists twice.

## Cause

Every guided schema must now be one that the validator takes, and it takes neither draft 3 nor ECMA-262's lenient patterns.

## Fix

A schema that is not valid as it stands is reworded, with the same meaning (`front/tools/older_schemas.py`).

## Test

`test_it_means_what_its_writer_meant`, in `tests/gateway/test_older_schemas.py`.

## Cost

Still refused, where 0.4.0 served a forced call: a pattern with ranges of surrogates, a bound of `Infinity`, and parameters that allow no object.
