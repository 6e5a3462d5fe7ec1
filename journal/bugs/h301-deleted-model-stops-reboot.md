# H301: Deleting a replaced model stopped the next reboot, and every join

State: mended

## How it showed

Two independent tests found it. Relay had chosen the old model to draft for the new, or `--chat-template` named a file in it.

## Cause

A draft model counted as one of the model's own files, and the template's path was checked before it was known to be overruled.

## Fix

A machine does without a draft model that no gateway has. No file of an overruled flag is opened.

## Test

`test_a_replaced_model_may_be_deleted_with_its_template_even_if_a_backup_names_it`, and the next.

## Cost

None.
