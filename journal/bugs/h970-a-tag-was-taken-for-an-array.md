# H970: A tag in brackets was taken for an array with a comment

State: mended. It was in no release.

## How it showed

Found by CI. A forced call ended in `invalid_output` if the model drew `[/THINK]` where an array was due.

## Cause

The fix of [W931](w931-items-invented-or-dropped.md) read the refused token byte by byte, as the model's own `[` and the start of a comment.

## Fix

A tag is one mark, and no part of it counts as a value of the model's own (`Tokens.ended_early`).

## Test

`test_a_forced_call_is_valid_and_may_be_framed_by_the_models_special_tokens`, in `tests/gateway/test_families.py`, for MiniMax and Kimi.

## Cost

None on the path of a token that the grammar takes.
