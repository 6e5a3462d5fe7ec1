# W3013: A model with an adapter that 0.6 had stored was still served as its base

State: mended.

## How it showed

An independent test of the upgrade gave 0.6 two folders with LoRA adapters, one by `relay serve` and one by `relay model add`. Under 0.7 both still answered with their bases' tokens.
A Hub model that was stored from a cache without its chat template went on without it too, and so would an 8-bit cache that is now refused.

## Cause

A model was checked only when it was given. Nodes open the stored copy, which has only the files that the earlier release read.

## Fix

A gateway gives each stored model the checks of a new one, before it tells any machine of its pools (`agent/specs/vetting.py`). It looks at the original folder and, for a Hub model, at the
repository's listing, from the cache or else from the Hub. A refusal is a note in the roster, so every front answers 503 for that model and serves the others. [The design](../stored-refusals.md) has the options that lost.

## Test

`tests/agent/test_vetting.py`, and `test_a_model_with_an_adapter_is_refused_until_it_is_given_again_and_the_other_serves` in `tests/agent/test_used_folder.py`.

## Cost

The first start may wait 10 s for a silent Hub, for each model whose cache has no listing. An adapter that was trained into a served folder under 0.7 is refused too, since nothing shows that it came later.
A refused model keeps its machines until it is replaced or removed.
