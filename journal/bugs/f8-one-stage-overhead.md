# F8: A small model on one stage was slower with speculation

State: mended. The trees' own work is timed, and stops when it does not pay.

## How it showed

The toy ran at 0.84 of off on text that nothing predicts. Single pairs are very noisy. Found in the review of `bdec4ca`.

## Cause

The trees' own work in each step had no price.

## Fix

A stopwatch times all of speculation's work on the first stage, and [the ledger](../ledger.md) counts it. In a rest the trees are left alone, and take
the tokens that they missed when it ends. Once its last drafts are back, the accounts of the ledger and of the floor stop too: with those running, the toy
still made only 0.93 of off. Under a modelled cost the stopwatch is off, since that stands for an accelerator, whose step the host's work overlaps.

The toy then made 0.98 of off for one stream and 1.02 for eight, in 25 pairs on a busy machine. Two clusters with it off differed by up to a tenth there, so that is weak evidence.

## Test

`test_one_stage_stops_tending_trees_for_a_text_that_nothing_predicts` in `tests/simulator/test_speculation_budget.py`. Virtual time does not charge for that work, so the
test's stopwatch does.
Since that one is planted, `test_a_workers_own_stopwatch_stops_the_toys_trees_too` runs the toy with a worker's real stopwatch and no modelled cost. It has the same
bound: the trees take under half of 400 tokens. They take about 75, and all 400 with the stopwatch stopped.

## Cost

A text that becomes predictable during a rest gets no drafts until the rest ends.
