# T355: a running ring keeps a found sibling over a newly distilled drafter

State: open

## How it showed

An independent test of the core put a distilled drafter beside a model for which `serve` had found a sibling. It was not taken up, and the next plain reboot of `serve` restarted every worker.

## Cause

A first stage with a sibling is loaded without the cache that a distilled drafter needs, and the ring's split was chosen for the sibling. And `serve` chose afresh at each start.

## Fix

In part: a reboot keeps the pool. Taking the drafter up needs the first stage loaded again, and was not tried. `--draft-model none` gets it.

## Test

`test_a_stage_with_a_found_sibling_takes_up_a_distilled_drafter`, which is expected to fail.

## Cost

Speed alone: no token changes.
