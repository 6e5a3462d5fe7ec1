# W931: A comment in an array had items invented, and a missing comma dropped some

State: mended. The request ends with `invalid_output`.

## How it showed

Found by an independent test of the clients. A strict call's `["read", ...]` arrived with four items, and `["read" "write"]` with one.

## Cause

[W845](w845-trailing-comma-invented-items.md) took only a bracket as a sign that the model had no more items.

## Fix

After the model's own comma or `[`, any closing mark, a comment, an ellipsis or the end of its turn is a dead end. So is a string, an array or an object that lacks its comma, in an array that is all the model's own (`grammar/schema/structure.py`).
Other text may be a misspelled item, and is steered as in [W422](w422-guidance-replaces-a-value.md).

The rule was later replaced by [one of position](../guided-by-position.md).

## Test

`tests/gateway/test_own_values.py`, whose properties replaced the lists of slips.

## Cost

Such requests fail. Under 100 drawn schemas the toy fails 17 answers, where it failed 16.
