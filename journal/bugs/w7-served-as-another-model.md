# W7: Ten kinds of checkpoint were served as another model, without a word

State: mended. Every tensor and field is used, or is known to change nothing, or the model is refused by its name.

## How it showed

A tied config with its own head, `rope_scaling` beside `rope_parameters`, rotated weights, MLX's layout and more gave other logits than
the model's. Up to 98% of the likeliest tokens changed. So did early GGUF files of DeepSeek and Kimi, and any without `tokenizer.ggml.pre`.

## Cause

The readers took what they knew, and passed over the rest. Where a field was absent they took Llama's default.

## Fix

Readers get their fields and tensors from a `Ledger`, which notes what is looked up. Whatever is left must match `model/known.py`, or
the architecture's own table. Most entries there hold for one value only, such as `topk_method` being `noaux_tc`.

| what | now |
|---|---|
| A head of its own; vLLM's `attn_factor`; Mistral's `layer_types` | Used |
| GGUF's `yarn_attn_factor`, which may be a gain or a multiple of one | Used if it is the usual gain or cancels it, and otherwise refused |
| Early DeepSeek and Kimi files | Known by their sizes or their tokenizer, and given the published values |
| A field that is left out | Has the default that `transformers` has for that architecture |
| A turned convolution; a tensor held twice; a whole file beside an index of others; two rotations that differ; no `tokenizer.ggml.pre` | Refused |

An EAGLE-3 head's fields are not held to this, since each trainer adds its own and they decide no token. Its tensors' shapes are.
In `tokenizer_config.json`, only the settings that would overrule `tokenizer.json` are refused.

What a file does not say cannot be checked: llama.cpp's converter leaves out Mistral's sliding window.

## Test

`tests/model/test_accounting.py`. Its `published_configs.json` has fields like those of seventeen releases, which must all load.
Those of gpt-oss, Qwen3-Next, Qwen3.5 and DeepSeek V3.1 were later compared with copies of the releases' own files. The few fields that they lacked load too, and so does Llama 2's.

## Cost

A fine-tune with a harmless field that we have not met is refused until that is deleted. A tied folder that also stores its head, as
the small Qwen3s do, now reads both matrices, and has a new fingerprint.

## Attempts to break it

Each architecture's default config was read, and each published one with each field left out in turn. Where Relay's default is not that of
`transformers`, it decides a tensor's shape, which is checked. All that llama.cpp's converter writes for these architectures was compared with the tables.

Three kinds of file that had loaded were now refused, and load again: Qwen2.5's models for a million tokens, which are served up to the 262,144
in which their attention is plain; GGUF files with `vision.*` or `mm.*` fields; and those with `*_token_ids`.

Early DeepSeek and Kimi files are still known only by their sizes and their tokenizer. Another model that had those, and lacked the fields, would be given theirs.
