# W483: `nullable` failed or replaced a valid answer

State: mended.

## How it showed

Found by an independent test of the fixes to schemas and calls. A null under `oneOf` got a 500, and a string beside a draft-07 `$ref` became null.

## Cause

The rewording let two branches take the null. It also moved the `$ref` away from keywords that did not count beside it.

## Fix

A branch gains no null if its `oneOf` has a branch for null. Keywords that do not count are set aside first.

## Test

`test_nullable_takes_no_value_away`, in `tests/gateway/test_older_schemas.py`.

## Cost

A null still fails a `oneOf` with two `nullable` branches, as in OpenAPI.
