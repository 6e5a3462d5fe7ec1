# W3282: A call fails if its value, or the prose after it, quotes the format

State: open.

## How it showed

Found by an independent test of the fix to [W420](w420-quoted-call-is-a-call.md), with scripted weights on a real server. In Qwen3-Coder's format, a value held a whole call whose outer tags were spelled.
The request was a 500: `invalid_tool_call` under `auto`, and `invalid_output` under `required`. No wrong call is delivered. MiniMax's format does the same on the scripted gateway.

## Cause

`</parameter>` and `</function>` have no token, so `TagsReader._content` and the grammar's `_BeforeMark` end the value there.
The spelled tags around them show that they are quoted, but `quoted_whole` is followed only in prose.

## Fix

Not tried, for lack of time. Follow `quoted_whole` inside values too, in the parser and in `grammar/calls/tags.py`.

## Two leads of the same test

- Prose after a real call fails the request if it spells `<arg_key>` (GLM), or quotes two calls (both of Mistral's formats). `is_rest_of_call` still matches characters. This was seen only on the scripted gateway.
- `as_answer` wraps a GBNF grammar, which then no longer begins with `// reviewed`. So a model that may think gets a whole mask at each step. This is older than W420's fix, and its cost was not measured.

## Test

`tests/known_issues/test_quotes.py` has an expected failure for the value, and one for each lead.
