# W3012: With YaRN, SmolLM3 and Gemma 3 were other models

State: mended.

## How it showed

An independent test of trained models stretched SmolLM3-3B's context as its makers advise. The likeliest token then differed from `transformers`' at 4.6% of positions, against 0.8% without YaRN.
`relay reference` has the same arithmetic, so no check of ours saw it.

We then crossed 16 models with 167 ways to write positions in a config, and found three more. None is known in a published model.

| config | what Relay did | now |
|---|---|---|
| `rope_parameters` for each kind of layer, in any model but Gemma 3 | Took the full layers' for all | Refused |
| Gemma 3 with one flat `rope_parameters`, or with only `type` in `rope_scaling` | Obeyed what `transformers` 5 passes over | Refused, with the form to write |
| YaRN with `"truncate": null` | Truncated, where `transformers` does not | Matches |

## Cause

YaRN's gain belongs to the cosines and sines. Relay folded it into the divisor of every layer's scores, so the layers that do not rotate got it too.
And a window's RoPE was taken to be the model's own whenever their thetas were equal, though Gemma 3's is separate.

## Fix

A model with unrotated layers has the gain in its rotary table, as one with partly rotated heads does. Gemma 3 refuses YaRN whatever its thetas.

Putting the gain in the table for every model would be simpler, but it would change the last bits, and so the tokens, of Qwen and gpt-oss, which were right.

## Test

`tests/model/test_every_pair.py`. It also crosses every architecture with three stored types, three roundings of weights and both caches, which found nothing.

## Cost

SmolLM3 with YaRN has another digest, so its fingerprint changes and a drafter must be distilled for it again. The test takes about four minutes of one core.
