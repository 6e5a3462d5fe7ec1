# H2084: `relay plan` could take more memory than its machine has

State: mended, in code that was never released and is now [a patch](../unreleased-features.md).

## How it showed

For Gemma 4 26B-A4B it took 11.5 GB, whatever the machine. For GLM-5.2 on 64 GB it said that each machine must hold a whole layer, though one layer would fit.

## Cause

Each timed layer had a bound, but Gemma 4 is timed six layers at a time, and GLM-5.2 four. Those four cannot be split either.

## Fix

The timed layers must fit in under half of the machine's memory. A mixture loses experts until they do, and failing that the answer has no speeds. If no ring fits, `least_memory_gb` says what the largest indivisible part takes.

## Test

`test_a_small_machine_times_fewer_experts_or_nothing` and `test_layers_that_share_an_indexer_set_the_least_memory` in `tests/agent/test_plan.py`.

## Cost

With fewer experts, more of the speed is worked out and less is timed. That error has not been measured.
