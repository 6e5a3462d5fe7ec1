# W1080: Other slips in JSON still drop or invent values

State: mended. The request ends with `invalid_output`.

## How it showed

An independent test of the fix of [W1041](w1041-later-members-dropped.md) found it, with a scripted model, and in 0.5 too. Each of these arrived as a success:

| the model wrote | the client got |
|---|---|
| `[1; 2; 3]`, or `[1 +2]` | `[1]` |
| `[1 .5]` | `[1,5]` |
| `true` and `True` on two lines, with no comma | `[true]` |
| a comment right after the `{` of an object that requires no key | a member that it had not written |

## Cause

A missing comma was known only before a byte that begins a valid item, and a comment in an object only after a comma. Any other refused token was steered, as in [W422](w422-guidance-replaces-a-value.md).

## Fix

The list of slips gave way to a list of what may follow a value: white space, a comma, or the start of some ending. Any other refused byte is a dead end, in an array or an object that is all the model's own and may take more (`grammar/schema/structure.py`).
Slips that look like an ending are left: see [W1090](w1090-slips-that-look-like-an-ending.md).

The rule was later replaced by [one of position](../guided-by-position.md).

## Test

`tests/gateway/test_own_values.py`, whose properties replaced the lists of slips.

## Cost

`{"path": "a" // all` and a closing brace now fails, where it arrived right: its first byte does not show whether a member follows. The test that had it arrive lost that case.
SmolLM2 135M's replies to 120 requests with optional keys were the same before and after.
