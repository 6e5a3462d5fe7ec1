# W9: 64-bit ids in a schema's `enum` came back rounded, as a success

State: mended. A schema with a number that llguidance would round gets a 400, which names the keyword.

## How it showed

With `"enum": [1234567890123456789, 1234567890123456790]`, a strict reply held an id that is neither, and ended with `stop`.

## Cause

llguidance holds a schema's numbers as doubles. It also misreads the last digit of about one in eight 17-digit decimals,
cuts an integer's bounds to 64 bits, and allows 2^53 under `"exclusiveMinimum": 2^53`.

## Fix

`backend/schema_numbers.py` says which numbers survive, in `const`, `enum`, the four bounds and `multipleOf`. It reads the
grammar's own text, so it covers every field that takes a schema, and `%json` inside a Lark grammar. In a tool that is not
`strict`, such a keyword is dropped, like any other that cannot be enforced. The limits of a 64-bit integer are still accepted.

## Test

`tests/gateway/test_schema_numbers.py` holds the rule to llguidance itself: each number is enforced exactly, or refused.

## Cost

Such schemas are refused, even a few whose number would have survived. Ids of that size can be sent as strings.

## Attempts to break it

An integer of 30 digits reaches the client digit for digit, from JSON and from tags. `1e999` is an error. Nothing broke.
