# H374: a removed worker's folder kept its neighbour from starting

State: mended

## How it showed

An independent test of the operator's tools ran two workers on a host with the default folders, and removed the first. After a reboot the second's command exited with the first's refusal, every time.

## Cause

A command took the first folder that was not locked, whoever's it was.

## Fix

It takes members' folders first, then those of removed machines, and only then a new one. So a removed machine that is restarted is still refused. Any of the folders may have heard of the removal, and a refused start notes its own.

## Test

`test_a_removed_machines_folder_comes_after_a_members_and_before_a_new_one`.

## Cost

If the whole host was off during the removal, one start is refused, and the next succeeds.
