# L310: An old disk on the machine of `relay serve` undid confirmed models and settings

State: mended

## How it showed

An independent test of the operator's tools found it. After a restore, an empty `roster.json`, or the second reboot after a snapshot, every gateway went back to a replaced model or setting.

## Cause

`relay serve` compared its flags with its own disk before catching up, took any difference for the operator's wish, and stamped it with the time.

## Fix

It decides after catching up, by one rule: a flag holds if the cluster first saw its value after the last command that set it. What it records is stamped just after the last thing that it knows of, so even a start that is cut off undoes nothing. See [flags and commands](../flags-and-commands.md).

## Test

The first two of `tests/agent/test_served.py`, and the random histories of `tests/agent/test_operations.py`.

## Cost

A changed flag takes effect, and a mistake in it is reported, some two seconds later. Going back to an earlier value of a flag that a command has set takes a command.
