# W1080: Other slips in JSON still drop or invent values

State: open

## How it showed

An independent test of the fix of [W1041](w1041-later-members-dropped.md) found it, with a scripted model, and in 0.5 too. Each of these arrived as a success:

| the model wrote | the client got |
|---|---|
| `[1; 2; 3]`, or `[1 +2]` | `[1]` |
| `[1 .5]` | `[1,5]` |
| `true` and `True` on two lines, with no comma | `[true]` |
| a comment right after the `{` of an object that requires no key | a member that it had not written |

## Cause

A missing comma is known only before a byte that begins a valid item, and a comment in an object only after a comma. Any other refused token is steered, as in [W422](w422-guidance-replaces-a-value.md).

## Fix

None was tried: it was found too late for a change of guidance to be tested.

## Test

`test_no_other_slip_changes_an_array`, in `tests/known_issues/test_ambiguous_outputs.py`, is expected to fail.

## Cost

None.
