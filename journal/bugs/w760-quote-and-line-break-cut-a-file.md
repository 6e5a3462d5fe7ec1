# W760: A bare quote and then a raw line break cut a guided file

State: mended.

## How it showed

Found by an independent test of the clients. `print("hello")` and a second line arrived as `print(`.

## Cause

The text after a bare quote counted as the string's only if a valid document followed on that line.

## Fix

It is also a dead end if a letter or a digit directly follows the quote, or if its line closes the pair that it opened (`grammar/schema/stray_quotes.py`). Any other stray text is still taken for a slip after the string's end.

The rule was later replaced by [one of position](../guided-by-position.md).

## Test

`tests/gateway/test_own_values.py`, whose properties replaced the lists of slips.

## Cost

With a free string, at temperature 1, the toy fails 51 of 200 answers, where it failed 34.
