# W39: A parameter in tags could not be null, a string arrived as null, and an answer lost characters

State: mended. Where a template writes a string and another value alike, the string is taken. That is a limit of the formats.

## How it showed

Found by a tester of the clients, in the formats of Qwen3-Coder, GLM and MiniMax. Each was a success.

- A strict `["string", "null"]` with a pattern or a length could not be null, and arrived as `"1000-10-10"`. A parameter with no type could not be a bare string.
- Qwen's `True` and `None` were forbidden, as was a constant object with `é` in it. The patterns `^a|b$` and `^a\$` were anchored wrongly.
- For `str | None`, an indented line `    None` arrived as null, and so did GLM's string `None`.
- In any format, an answer after a thought lost its first line's indentation. gpt-oss's answer lost a `<|end|>` that it quoted.

## Cause

The grammar applied a string's limits to every type beside it. The parser stripped a value, and read Python's words in it, before it asked whether it might be a string.

## Fix

A value is the union of its types, and any text if it has none. Where a string is allowed, a value is another type only if the template would write it just so.
After a thought, only the white space up to the last newline is dropped, or a single space. `<|end|>` ends an answer only before another message, or at the very end.

## Test

`tests/gateway/test_round_trips.py`.

## Cost

An array or object that shares a parameter with a string is checked, but not guided. Under `str | None`, a null with stray spaces around it is now a string.
Where a template writes two values alike, such as 12 and `"12"` for a parameter with no type, no parser can tell them apart.

## Attempts to break it

A tester of the fix found that an array with a line to itself arrived as a string, if it might be one. An array or an object may be padded again where the schema names that type. With no type it stays a string, since a file's text ends with a line break.

A schema that has only the keywords of an array or an object, such as `items`, now counts as naming that type.

## What that left

Under a schema that allows anything, `\n["a"]\n` is letter for letter how the template writes that string. Reading it as an array, as 0.3.0 did, breaks the round trip of the string in
`test_a_parameter_in_tags_arrives_as_it_was_written`. No reader can get both right, so the one that follows the template is kept.

That is now a stated limit, in [the API's page](../../docs/api.md#tools-and-reasoning). Its test is
`test_with_no_type_an_array_that_has_a_line_to_itself_is_the_string_that_the_template_writes_so`, in `tests/gateway/test_round_trips.py`.
