# W23: The parser changed a value that the model had written

State: mended.

## How it showed

Found by a tester of the clients. An indented `guided_choice` lost its indentation after a thought. In the formats with tags, a string arrived as a number, and a number as a string.

## Cause

All white space after a thought was skipped, even what a grammar had forced as the answer. A `$ref` was not followed through a list, and `additionalProperties` gave no type.

## Fix

Under a forced answer, only the white space that the grammar puts after a thought is skipped. A `$ref` is a whole JSON pointer, and a parameter with no name in the
schema is typed by `additionalProperties` and `patternProperties`.

## Test

The tests of bare values and of white space, in `tests/gateway/test_content_fidelity.py`.

## Cost

See below.

## Attempts to break it

**Broken, and mended.** A tester of the fixes found that this one had made a new bug: the types of all patterns were merged, so the string `1.10` arrived as 1.1
if any other pattern was a number's. Now a name is matched against each pattern. That is on the event loop, so the engine takes linear time, and reads only a tool's
first 16 patterns, if they are short and have no lookaround, flag or Unicode class. Where that leaves a value's type in doubt, it stays the string that was written.
The test of bare values has these cases.

**Broken, and mended.** From a tester's lead, three more. A pattern of names such as `^.{1,64}$` was too large for that engine, so its numbers arrived as strings. A bound that the name is
too short to pass is now left out first. A parameter with only a `pattern` or a length had no type, so `123` arrived as a number: it is now a string. And `allOf` gave the types of any of its parts, and not those of all.
