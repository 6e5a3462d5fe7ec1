# W3300: A front that ended with unsaved counts left no gap

State: mended

## How it showed

An independent test of the statements had a front hold five finished requests while its gateway could not save, and killed both. Once they were back, `relay usage --strict` exited 0 with none of the five (P411).

## Cause

Only the front's memory knew that it held counts, and its next life truly said that it held none.

## Fix

The agent notes the days in `unsaved-days.json` once a count has been held for over 3 s, which is when its client is answered without it, and takes them out when it is saved. Days that outlive their process are part of the front's word, and go into the roster as a lasting gap. So do those of a front that says, as it stops, that it has lost usage.

Two other ways lost. A gap for every front that restarts with no last word needs no file, but each kill or reboot would spoil two days' bills. Gateways could remember what a front last said, but one that holds counts has often lost every gateway.

## Test

`test_counts_that_a_front_held_as_it_was_killed_are_a_gap_once_it_is_back` in `tests/agent/test_keeping_usage.py`, and `tests/agent/test_own_front.py`.

## Cost

Two small writes for each outage, off the agent's loop. The counts are still lost: they are now named. A gap stays even if a slow disk had taken them after all. None is left by counts that were held for under 3 s, or by a machine that loses power with a full disk.
