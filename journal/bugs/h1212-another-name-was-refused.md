# H1212: Another name for a thing that Relay has was refused

State: mended

## How it showed

Many fine-tunes of Llama 3 name their tokenizer's split `smaug-bpe`. Meta's and NVIDIA's FP8 folders have labels of their own.

## Cause

Each thing was known by one name.

## Fix

`model/gguf/tokenizer.py` lists every name that llama.cpp gives to a pattern that we have, and `model/hugging_face.py` the labels of FP8. `swish` and `gelu_new` are read as what they are. The new names of splits were checked against llama.cpp's patterns, and not on their models' own vocabularies.

## Test

`test_fp8_is_the_same_model_under_each_label`, in `tests/model/test_published_files.py`.

## Cost

None.
