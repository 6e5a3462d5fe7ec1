# H3206: A removal took out the last gateway that served

State: mended. Found by an independent test of the operator's tools.

## How it showed

One of two gateways was drained, and the other removed. Both commands exited 0, and nothing was served until the first was restarted.

## Cause

A removal took the same lock as a drain, but checked nothing under it.

## Fix

It asks what a drain asks: whether another gateway serves each of its pools. `--force` still removes it.

## Test

`test_a_stage_and_then_a_gateway_are_drained_under_a_stream`, at its end.
