# L16: A drafter beside a gateway's copy of the model was deleted, and `--model` destroyed that copy

State: mended

## How it showed

Found by a tester of the operator's tools. With `serve`'s machine gone, the gateways' copies were the only ones. A drafter that was distilled beside one vanished at
the next start. `relay join --model`, naming that copy, replaced the weights with a link to themselves.

## Cause

Relay takes everything under a state folder's `files/` for its own, and neither command knew that it had been pointed there.

## Fix

Both refuse such a path before they do anything. The documents say how to go on without `serve`'s machine.

## Test

`test_a_gateways_copy_of_the_model_is_not_taken_for_the_operators` in `tests/agent/test_damaged_files.py`.

## Cost

The model must be copied out first.
