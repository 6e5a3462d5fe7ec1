# F8: A small model on one stage is slower with speculation

State: open.

## How it showed

The toy runs at 0.84 of off on text that nothing predicts. Single pairs are very noisy.

## Cause

The trees' own work in each step has no price.

## Fix

None has been tried yet.

## Test

It is expected to fail, in `tests/known_issues/test_floor.py`. It counts the steps that tend trees, since virtual time does not charge for them.
