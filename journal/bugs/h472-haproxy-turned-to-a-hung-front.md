# H472: with no front healthy, HAProxy sent requests to one that hung

State: mended

## How it showed

An independent test of the fix for [H330](h330-what-others-defaults-do.md). The machine with the only stage was paused, and five of ten requests got no answer at all.

## Cause

That fix added a backend for when no front is healthy, with no checks.

## Fix

It has a check that takes a 503 for alive.

## Test

`test_but_haproxy_does_not_then_turn_to_a_front_that_hangs`.

## Cost

A second check of each front, each second.
