# H1210: YaRN scaled the positions, and left the context as it was

State: mended

## How it showed

Qwen's cards advise adding three fields to `config.json`. With a factor of 4 over 512, a prompt of 1,000 tokens got a 400. On Qwen3.5, whose heads are partly rotated, the same advice was refused.

## Cause

The context was always `max_position_embeddings`. YaRN's gain could go only to whole scores.

## Fix

The context is the factor times the original one, if that is longer, as in vLLM. A partly rotated head has the gain in its rotary table. Linear scaling is left alone: its files disagree on whether the stated context is already stretched.

## Test

`test_yarn_stretches_the_context_and_never_shortens_it`, in `tests/model/test_published_files.py`.

## Cost

A model's digest is taken with the stated context, so that a drafter distilled for it still loads.
