# W421: In the formats with tags, a value with no type may change its type

State: open. No reader can fix it.

## How it showed

Found by a review of what the journal admits. For a parameter that allows both, the string `"12"` arrives as the number 12.

## Cause

The templates of Qwen3-Coder, GLM and MiniMax write a string without quotes.

## Why no fix can work

Both values are the same tokens. [W39](w39-values-in-tags.md) tried the other reading, which only broke the other value.

## Test

`test_a_string_of_digits_in_tags_stays_a_string`, in `tests/known_issues/test_ambiguous_outputs.py`, is expected to fail.

## Cost

A parameter with one type is read exactly.
