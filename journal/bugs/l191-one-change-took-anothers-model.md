# L191: A setting cancelled a replacement, and a flag of `relay serve` replaced an unrelated model

State: mended. A change acts only on the model that it was meant for, as that model then was.

## How it showed

On real processes:

- `relay config set speculation=off`, during `relay model replace`, cancelled the replacement and kept the old model.
- After `relay model add small` and `relay model remove A`, `relay serve A` with another flag replaced `small`, whose clients got a 404.

By reading, and then in virtual time, with commands on two gateways at once:

- Two models that were added under one name both ran. Removing the name then gave it to the second.
- A replacement brought back a model that had just been removed.

## Cause

Of one model's pools the latest wins, whatever it was derived from. `relay serve` took the oldest model for its own, if none had its name.

## Fix

`relay config set` is refused with `conflict` while that model has another change under way. So is any change whose model was changed while its files were being checked.
`relay serve` replaces only its namesake or its own last model, and otherwise adds one. A starting pool is given up if its model is removed, or an older one has its name.

## Test

`test_a_setting_or_a_flag_never_takes_away_a_model_that_was_chosen` in `tests/agent/test_models.py`, and two in `tests/control/test_changes.py`.
