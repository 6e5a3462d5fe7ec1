# F5: Speculation took memory for a drafter that was not there

State: mended. A drafter gets only the memory that a ring's KV cache can spare.

## How it showed

On machines that only just held the model, the KV cache was half as large, and the speed 0.66 of off. A model that fitted
with speculation off might not start.

## Cause

The planner counted a second output matrix, and a distilled drafter's words in every slot, as part of the first stage,
since a running ring may be given such a drafter.

## Fix

`Footprint` (`control/planner/footprint.py`) keeps a drafter's memory apart. Whether a model fits is decided without it.
The cache comes first up to 65,536 tokens if there is a drafter, a head or a sibling, and up to 524,288 if there is none.
A worker loads the drafter only if it fits beside the cache that the plan asks for. Otherwise its slots keep only
retrieval's sketch, of at most 132 bytes. Its pages still travel at their whole size, so twins need not be alike.

We did not make a drafter give its memory back when the cache fills. Its words lie in the cache's own pages.

## Test

`tests/control/test_drafters_take_nothing.py`.

## Cost

A ring that holds under 65,536 tokens may go without its drafter. One that holds under 524,288, and was formed with
none, may have no room for one that is distilled later, until the cluster is started afresh. Above those sizes a drafter
still takes its share, which a ring that fills even such a cache will feel.
