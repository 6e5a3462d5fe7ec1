# H781: `relay distill --url` refused every model but the oldest

State: mended

## How it showed

An independent test of the operator's tools served two models, and was told that the second had other weights.

## Cause

It read the fingerprint of the whole `/status`, which is the first pool's, and its requests named no model.

## Fix

It finds the pool with those weights, takes the split from it, and asks for its model by name.

## Test

`test_a_cluster_teaches_through_whichever_of_its_models_has_those_weights`, and `test_a_cluster_teaches_the_states_that_the_model_had`.

## Cost

None.
