# W332: A forced call cut a file at the file's own `</parameter>`

State: mended. What follows a closing mark decides whether it ends the value.

## How it showed

Found by an independent test of the clients. An XML file with `8080</parameter>` in it arrived cut there, as a success. Under `auto` it was a 500. The formats in JSON had the same fault: a guided `"rm -r "old logs""` arrived as `rm -r `.

## Cause

The first closing mark ended a value. The guide then refused the rest of it, which is all that could have shown the cut, and drove the call to its end.

## Fix

In the parser and the guide, a closing tag ends a value only if a mark of the format follows it (`Marks.after_value`). So such a file arrives whole, in Qwen3-Coder's, GLM's and MiniMax's formats. Since [W480](w480-slip-goes-into-value.md), the file must have opened that tag too.

Text that the guide refuses after a value's end is now read on trial (`grammar/calls/value_ends.py`, `grammar/schema/stray_quotes.py`). If it closes the value again, or is undecided after 64 tokens, the request ends with `invalid_output`. Otherwise the trial is dropped, and the tokens are as before.

## Test

The first four in `tests/gateway/test_whole_values.py`.

## Cost

A forced call in tags fails if over 64 tokens of prose follow it. A value in tags that is followed by stray words is no longer driven to a whole call. Under schemas with unbounded strings, 4 of the toy's 300 answers now fail for a stray quote. What no reader can tell apart is [W420](w420-quoted-call-is-a-call.md).
