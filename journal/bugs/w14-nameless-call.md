# W14: In Kimi's format, a call with no name swallowed the model's text

State: mended. What names no tool is passed on as text, in every format.

## How it showed

`<|tool_call_begin|>functions.{"text": "a"}` gave neither a call nor its text. About one run in 150 of
`test_text_without_a_call_is_passed_on_whole` drew such an example, and failed.

## Cause

The parser checked that there was a name, and only then took the namespace `functions.` off it. The call was
counted, its empty name was dropped, and its arguments belonged to nothing.

## Fix

The name is checked without its namespace. The parser asserts that every call has a name.

Fifteen thousand examples showed a second, rarer failure, which was the test's own: it took a call of a tool
named `text` for text. It now asks for the kind of each block.

## Test

`test_a_call_that_names_only_its_namespace_is_text` in `tests/gateway/test_tool_parser.py`.

## Cost

None.

## Attempts to break it

The fix held. But property tests could still fail by chance, so they now run fixed examples, and `make test-fresh` runs new ones.
`derandomize` alone does not fix them: Hypothesis also draws constants from whichever of our modules have been imported. `tests/conftest.py` turns that off.
