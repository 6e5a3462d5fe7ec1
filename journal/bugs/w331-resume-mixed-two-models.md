# W331: a `resume` by tokens alone mixed two models

State: mended. The fix gave way to that of [W390](w390-tokens-alone-on-a-new-cluster.md)

## How it showed

An independent test of the core got a 200 and an answer of neither model, after an upgrade from 0.4, and after `relay up` was run again with other weights.

## Cause

Resumed tokens were checked only if the roster knew of another model, and in both cases the roster was younger than its state folder. An error's `committed` had no fingerprint either.

## Fix

A folder that served before its roster's record began counts as having had another edition. Every `committed` has the fingerprint, unless its tokens were still being checked.
A check that takes over 20 s goes on after the 200, with keep-alives. It is never refused for a wait, and counts as part of its request under limits.

## Test

`tests/testbed/test_resume_after_a_restart.py` and `tests/gateway/test_resume_checks.py`.

## Cost

On such a cluster every `resume` without a fingerprint is generated again first.
