# H313: A whole call without its closing tag was a 500 before a backtick or a digit

State: mended.

## How it showed

Found by an independent test of the clients. The same call passed before a letter. Prose that ended with `<function=main>` was a 500 too.

## Cause

Only a letter counted as the start of prose.

## Fix

Any character does but those with which JSON or a mark could go on (`NOT_PROSE`, in `grammar/calls/formats.py`). The parser, the guide and the search for the rest of a value share that list. A tag at the very end that names no tool is text.

## Test

`test_a_call_may_lack_its_closing_mark_before_any_line_of_prose` and the one after it, in `tests/gateway/test_whole_values.py`.

## Cost

A line that opens with a quote or a square bracket still fails such a call.
