# H3083: A model's own head lowers its context, with no flag

State: open. Found by an independent test of trained models.

## How it showed

A Qwen3.5 on two small workers had a `max_model_len` of 68,224, and of 107,168 with `--draft-model none` (P369).

## Cause

In `control/planner/footprint.py`, only a sibling that Relay found comes after the whole context. The model's own head comes after 65,536 tokens, and so does a distilled drafter.

## Fix

Proposed: give all three the sibling's rule. Rings that cannot hold a long context would then lose their drafter, so its cost in speed should be measured first.

## Test

Expected to fail in `tests/known_issues/test_drafters.py`.
