# W9: Strict or forced tool calls broke their schema, or called another tool

State: mended. Each such call is checked against its schema after it is parsed, and the grammars cover what the parser takes.

## How it showed

Qwen3-Coder's `<function=` without `<tool_call>`, and Mistral's `[TOOL_CALLS] [`, made calls that no grammar held. In formats with tags,
a `$ref`, `allOf` or `anyOf` at the top forced `{}`, a `$ref` lost its neighbours, and the `"1"` of an `enum` arrived as `1`. Kimi's
`git:log` was called as `git`.

## Cause

The grammar and the parser were two readings of each format, and nothing compared the result with the schema.

## Fix

- A finished call is validated with `jsonschema-rs` before its `end` is sent, also when it is among a resumed stream's tokens. That runs in
  the process pool, because a hostile schema can take any time. No `$ref` is fetched.
- A call of a tool that may not be called, and a forced call that never comes, are errors too.
- The grammar begins a call at each opening that the parser takes, Llama's `<|python_tag|>` included.
- For tags, a schema is unfolded into its shapes (`schemas.variants`). A strict tool is refused for a keyword that they cannot keep.
- Only a number is cut off the end of Kimi's names.

## Test

The second half of `tests/gateway/test_call_delivery.py`, and `test_a_call_that_breaks_a_keyword_which_no_grammar_keeps_is_raised_at_once`.

## Cost

A new dependency, and a trip to a helper process for each checked call. A forced call of a tool that is not strict now fails if it breaks a keyword
that the grammar passed over. Requests whose grammar changed may get other tokens than before.

## Attempts to break it

**Broken, and mended.** Strict tools that had worked got a 400 if they were written in draft 7 or 4 without saying so, as Pydantic 1 writes
a tuple and OpenAPI a bound. The validator now tries those drafts too. A schema that is invalid in all of them is still refused.

**Held.** Nothing is fetched for a URL or a file in `$ref`, `$dynamicRef`, `$schema` or `$id`. `multipleOf: 0.1` and integers of 30 digits are judged rightly.
A schema that loops, and a pattern that backtracks, are answered at once. One of 2^60 branches ends its helper after 2 s, and its call is an error.
