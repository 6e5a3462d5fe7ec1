# W930: A bare quote near the end of its line cut a guided file

State: partly mended. The request ends with `invalid_output`, but for the two cases below.

## How it showed

Found by an independent test of the clients. Under `strict`, a file that opened with an unescaped `"""` and a raw line break arrived empty, as a success. `echo "` and two more lines arrived as `echo `.

## Cause

[W760](w760-quote-and-line-break-cut-a-file.md) took an even number of further quotes for none, and read nothing beyond the quote's own line.

## Fix

Any further quote on that line is a dead end. The trial also goes on over later lines, and is a dead end if one of them closes the string validly (`grammar/schema/stray_quotes.py`).
A line that begins with a key or a closing bracket shows that the string did end, and so does a comma that ends the quote's line.

## Test

`UNESCAPED` and `test_nor_does_a_slip_with_more_lines_after_it`, in `tests/gateway/test_whole_values.py`.

## Cost

With a free string, at temperature 1, the toy fails 33 of 100 answers, where it failed 26. A slip after a free string may hold its stream back for 64 tokens.

## What is left

A bare quote still ends its string if it reads just as a true end would. In `print("} done")` the brace finishes the object, and models do write prose after one.
A lone quote whose string goes on for over 64 tokens, on other lines, is so far the same text as a slip after a true end. To fail those would fail such slips too, and was not tried.
`test_a_bare_quote_that_reads_as_the_end_of_its_string_cuts_no_text`, in `tests/known_issues/test_ambiguous_outputs.py`, is expected to fail.
