# W421: In the formats with tags, a value with no type may change its type

State: a limit. See [the limits](../limits.md#a-value-with-no-type-in-the-formats-with-tags).

## How it showed

Found by a review of what the journal admits. For a parameter that allows both, the string `"12"` arrives as the number 12.

## Cause

The templates of Qwen3-Coder, GLM and MiniMax write a string without quotes.

## Why no fix can work

Both values are the same tokens: each of these templates renders a call with `"12"` and one with `12` to the same text, which a test shows. To fail every such call would fail each
number and `null` that was meant. [W39](w39-values-in-tags.md) tried the other reading, which only broke the other value.

## Test

`test_digits_in_tags_are_a_number_unless_their_parameter_is_only_a_string`, in `tests/gateway/test_ambiguous_calls.py`.

## Cost

A parameter with one type is read exactly.
