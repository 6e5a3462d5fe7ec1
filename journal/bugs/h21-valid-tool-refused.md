# H21: A valid tool that was not strict got a 400 once a call was forced

State: mended. Nothing is compiled, so every forced tool is guided, up to 512 KiB of schemas without their descriptions.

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

## Attempts to break it

**Broken, and mended.** A tester of the fixes found more valid tools that got a 400, or had no valid call: `minProperties`, patterns that may overlap, a property
named `enum`, and a parameter named only in `then`. Now each such tool's rules are compiled alone, and if that fails its arguments are free, and left to the check. A schema
with a keyword that can ask for unnamed parameters is not closed, and in tags is not guided. `minProperties` beside `properties` is left out, since llguidance counts no optional one.
The cost is one more compilation, and that an unguided call may fail its check.

In tags, a `$ref` to another property got a 400, and `#` meant the parameter. Both now point into a copy of the tool's schema, for strict tools too.
The test is `test_a_forced_call_may_have_arguments_that_its_schema_allows`.

**Broken again, and mended.** A tester of the fixes found two faults in that fallback. A schema that could be neither compiled nor checked, as with a `$ref` to a URL,
let any forced call through. Such a tool is now always guided, so it gets a 400 if that fails (`test_a_forced_call_that_cannot_be_checked_is_guided_or_refused`).
And in tags, `additionalProperties` switched off all guidance. Now the named parameters are guided, and others may follow them, whose values only the check sees
(`test_a_forced_call_that_may_have_other_parameters_is_guided_in_its_own`).
The cost is that a small model may now add parameters that the schema allows: SmolLM2 did in 2 calls of 12, which then need more tokens.

**Restored.** Leaving a whole tool unguided had narrowed the promise that only the keyword is passed over. Now the keywords of a schema that does not compile are put back in halves, and those
that break it stay out (`front/tools/lenient.py`). In tags, the named parameters are always guided. A grammar that is too long first loses its descriptions.
The test is `test_what_a_grammar_cannot_enforce_costs_a_forced_call_no_other_guidance`. It costs one more compilation for each schema, and up to 48 for one that fails.
After those, the keywords that have not been tried stay out too, which takes about five bad ones in a large schema. A schema whose very types and properties do not compile is not guided.

## What that left

A grammar that compiles, but takes over 0.25 s to, is refused. A fallback that went by the clock would give two gateways different grammars for one stream, and a `resume` would
join two answers. Nor does size tell the time: 30 integers with a large `multipleOf` are refused, and an `enum` of 5,000 values is not.

Once several tools pass 300 subschemas, those that no longer fit have only their names guided, as all do beyond 128 KiB without descriptions. A bound of 16 KiB was tried, and cost one tool
with 700 labels its guidance. With no such bound, a tester found
that 128 plain tools then took too long to compile, and got a 400 that they had not had before. Each finished call is still checked.

## The last fix

The patches above are gone, with the compiler that they were part of. JSON is now read by a recognizer of our own, in which the model's own draw stands while its text can still become valid
([the recognizer](../recognizer.md)). It unfolds a schema as far as the output goes into it, and leaves what it cannot follow to the check. So no keyword and no count of subschemas costs a tool its guidance.
The tests are `test_of_many_forced_tools_that_are_not_strict_all_are_guided` and the two after it, in `tests/gateway/test_content_fidelity.py`.
