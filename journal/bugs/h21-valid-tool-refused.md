# H21: A valid tool that was not strict got a 400 once a call was forced

State: mended. Its grammar leaves out what it cannot read, and allows every parameter that the schema names.

## How it showed

Found by a tester of the clients, with a lookahead in a `pattern`, as Zod writes for an email address, and with `properties` beside `allOf` or `anyOf`. One strict tool beside it was enough.

## Cause

llguidance refuses a regex that it cannot read even when it is told to be lenient. And Relay forbade every parameter that was not in the top `properties`.

## Fix

Such a pattern is left to the check of the finished call. The parameters that are allowed are those of every schema that the tool's combines, and any that it requires.

## Test

`test_a_valid_tool_that_is_not_strict_can_be_forced`, in `tests/gateway/test_answers.py`.

## Cost

Each pattern of such a tool is compiled twice.
