# H832: `relay distill --url` gave up at the first name that had those weights

State: mended

## How it showed

An independent test of the fix of [H781](h781-distill-knew-only-the-oldest-model.md) served them unsplit under one name, and on two stages under another.

## Cause

It looked no further than the first.

## Fix

It takes the first that has a ring of two stages or more.

## Test

`test_a_cluster_teaches_through_whichever_of_its_models_has_those_weights`.

## Cost

None.
