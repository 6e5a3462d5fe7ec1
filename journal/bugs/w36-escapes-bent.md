# W36: Under a JSON grammar, `\u00e9` was bent into a control character

State: mended. A string may have any of JSON's escapes, under any schema.

## How it showed

Found by a tester of the clients. SmolLM2 copied `"Jos\u00e9 Garc\u00eda"`, as Python's `json.dumps` writes it. The client got `Jos\x1b\x1b`, as a success.

## Cause

By default llguidance allows `\u` only for control characters. So a model could begin the escape, and had to finish another.

## Fix

Its option for all such escapes is set.

That option does not reach `\/`, a raw DEL, or a string in an `enum`, where a tester of the clients saw `"Z\u00fcrich"` arrive as `Zug`. llguidance refuses to have `/` among the escapes, which was tried.
So for a declared string, a listed one and a key, Relay allows a regex of its own beside llguidance's (`backend/string_spellings.py`), by the way of [W37](w37-bounds-change-numbers.md).

The same tester saw `PT1H30S` arrive as `PT1H30M` under `format: duration`, and `::ffff:10.2.3.4` as `::ffff:10` under `ipv6`. Each format now has a second pattern for what llguidance's lacks.
A duration may skip a unit, and have a sign or a fraction of a second, as Pydantic writes it. RFC 3339's narrower grammar has none of these.

## Test

`test_a_document_is_allowed_in_either_spelling_just_if_it_is_valid`, `test_a_value_may_have_its_rarer_spellings_and_no_other_gets_in_by_them` and the one after it, in `tests/gateway/test_round_trips.py`.

## Cost

Tokens under a JSON grammar may change. A key with a plain letter escaped can dodge its property's schema in the grammar, and the check of the finished answer then fails it.
[W41](w41-late-key-renamed.md) has the cost in time. A field of those two formats takes half as long again to compile.

## What that left

A pattern is matched against the decoded string, so none can allow a spelling: that would take a compiler of regexes of our own. Values that no schema describes, as under `json_object`, are still llguidance's alone.
So are strings within a listed array or object, and all of a schema beyond W41's limits, such as an `enum` of 400 Chinese names.

A regex of our own for a string with a length was tried. It took 16% more of a helper's memory for each schema, and 300 such schemas then killed a small helper (`tests/ring/test_grammar_turns.py`). So it was taken out.

## The last fix

The patches above are gone, with the compiler that they were part of. JSON is now read by a recognizer of our own, in which the model's own draw stands while its text can still become valid
([the recognizer](../recognizer.md)). It decodes a string before it matches a pattern, a length or a list, so no spelling is special.
The test is `test_a_string_may_have_any_escape_in_any_schema`, in `tests/grammar/test_schemas.py`.
