# H1214: A cloned machine shared its original's name, and nothing said so

State: mended

## How it showed

A ring of three was set up by joining one machine and cloning its disk. It waited for one more machine for ever.

## Cause

Of two lives under one name the later wins, as a restart needs. Nobody noticed that the earlier one lived on.

## Fix

A coordinator that hears both for longer than a lease says so on its terminal, and tells both workers, which say so on theirs. The clone does not take a new name by itself: a copy cannot tell that it is one.

## Test

`test_two_lives_of_one_name_are_namesakes_only_if_both_run_on`.

## Cost

None.
