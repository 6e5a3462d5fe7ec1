# H752: a new flag proposed damaged weights of a model that a command chose

State: mended

## How it showed

An independent test of the operator's tools damaged such weights and restarted `relay serve` with a new flag. The worker exited again and again for a minute, until the change was given up.

## Cause

The new spec inherited the old digests of its tensors, so the check for damage saw none.

## Fix

The check reads the files, as for [L783](l783-damaged-gguf-header-spread.md).

## Test

`test_a_new_flag_does_not_spread_damaged_weights_that_a_command_chose`.

## Cost

None.
