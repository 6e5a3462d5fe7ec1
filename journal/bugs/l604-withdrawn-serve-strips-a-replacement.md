# L604: a withdrawn `relay serve` stripped the template from a model that a command had chosen

State: mended

## How it showed

An independent test of the operator's tools found it. `--max-model-len` went too.

## Cause

A new MODEL gave new stamps to the flags that belong to a model, and they outlasted it.

## Fix

Those flags count as new only while that MODEL is given. The property test's oracle had the same mistake, and was corrected.

## Test

`tests/agent/test_served.py`: “a new model that is withdrawn”.

## Cost

None.
