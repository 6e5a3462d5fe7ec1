# H941: A new flag proposed damaged weights, if another gateway had taken the command

State: mended

## How it showed

An independent test of the fix of [H752](h752-damaged-weights-of-a-commands-model.md) found it. `relay model replace` was given on a second gateway, with its own copy of the weights. One bit of `serve`'s copy then flipped, and `serve` restarted with a new flag. The only ring was taken for the damaged model, and its worker kept exiting (P90).

## Cause

Weights were compared only if they lay where the recipe says, which is a place on the gateway that took the command.

## Fix

They are also compared if they lie where this gateway holds the served model, be that its own copy or a fetched one.

## Test

`test_nor_those_that_a_command_chose_on_another_gateway`.

## Cost

The new flag waits for a start with sound weights, and the terminal says so.
