# W586: A guided string was cut at a bare quote that a comma, a colon or a bracket followed

State: mended. The request ends with `invalid_output`.

## How it showed

Found by an independent test of the clients. `print(name + ", hello")` arrived as `print(name + `.

## Cause

[W332](w332-file-cut-at-its-own-tag.md) took any of JSON's marks after a quote for proof that the string had ended.

## Fix

The quote stays in doubt until a whole key or item follows it, or the end of its object, its array or its line. Text that is refused before then is on trial, as in W332 (`grammar/schema/stray_quotes.py`).

The rule was later replaced by [one of position](../guided-by-position.md).

## Test

`tests/gateway/test_own_values.py`, whose properties replaced the lists of slips.

## Cost

A member that is refused after a string costs a short trial, and so a few trips.
