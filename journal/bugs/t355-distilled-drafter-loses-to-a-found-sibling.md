# T355: a running ring keeps a found sibling over a newly distilled drafter

State: open

## How it showed

An independent test of the core put a distilled drafter beside a model for which `serve` had found a sibling. It was not taken up, and the next plain reboot of `serve` restarted every worker.

## Cause

A first stage with a sibling is loaded without the cache that a distilled drafter needs, and the ring's split was chosen for the sibling. And `serve` chose afresh at each start.

## Fix

In part: a reboot keeps the pool. `--draft-model none` gets the drafter.

We tried loading a first stage that has a found sibling with room for a distilled drafter too, so that it could change between two steps. The drafter is then built, but we dropped that for two reasons:

- The planner has given that memory to the sibling and the KV cache. On the test's model, a page grew from 4,096 bytes to 13,376. Planning for both would shrink every such ring's cache, for a file that may never come.
- Beside a sibling, the last stage sends back no states, and a distilled drafter learns from those. So both ends would have to change together, in a new generation.

That is a change of pool, which restarts workers, and Relay makes none without a command.

## Test

`test_a_stage_with_a_found_sibling_takes_up_a_distilled_drafter`, which is expected to fail.

## Cost

Speed alone: no token changes.
