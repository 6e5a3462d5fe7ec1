# H593: An `enum` of labels such as `technical_support` failed with small models

State: mended. It was never released.

## How it showed

Found by an independent test of the clients. A classifier of tickets got `invalid_output` in six requests of six, with SmolLM2 135M and 360M.

## Cause

The guide drove the model to `"technical`, and the model ended the string there. Since [W335](w335-finished-value-was-lengthened.md), a label was completed only between two letters.

## Fix

A listed string is completed wherever the model stops in it, as in 0.5.

## Test

`test_a_label_is_completed_wherever_the_model_stops_in_it`, in `tests/gateway/test_whole_values.py`.

## Cost

A model's own `"delete"` becomes the listed `"delete_all"` again, just as any other unlisted word does. That is [W422](w422-guidance-replaces-a-value.md).
