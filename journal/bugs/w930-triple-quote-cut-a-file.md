# W930: A bare quote near the end of its line cut a guided file

State: mended, by [deciding by position](../guided-by-position.md). The sections below tell of the earlier rules, which that replaced.

## How it showed

Found by an independent test of the clients. Under `strict`, a file that opened with an unescaped `"""` and a raw line break arrived empty, as a success. `echo "` and two more lines arrived as `echo `.

## Cause

[W760](w760-quote-and-line-break-cut-a-file.md) took an even number of further quotes for none, and read nothing beyond the quote's own line.

## Fix

Any further quote on that line is a dead end. The trial also goes on over later lines, and is a dead end if one of them closes the string validly (`grammar/schema/stray_quotes.py`).
A line that begins with a key or a closing bracket shows that the string did end, and so does a comma that ends the quote's line.

## Test

`tests/gateway/test_own_values.py`, whose properties replaced the lists of slips.

## Cost

With a free string, at temperature 1, the toy fails 33 of 100 answers, where it failed 26. A slip after a free string may hold its stream back for 64 tokens.
