# H37: If `serve`'s machine was lost while the other gateways fetched a new model, neither model was served again

State: mended

## How it showed

Found by a tester of the operator's tools. Workers need only the tokenizer, so they had followed. The gateways that were left had the old model, and refused them for good (P81).

## Cause

A machine took only later specs.

## Fix

A worker goes back to an earlier spec once its gateway has known of no later one for 10 s. A gateway gives up its fetch then.

## Test

`test_a_worker_goes_back_to_the_last_spec_once_no_gateway_has_the_next`, in `tests/agent/test_model_changes.py`.

## Cost

If `serve` is away for over 10 s in the middle of a change, workers restart twice more.
