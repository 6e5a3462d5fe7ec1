# H2082: NVIDIA's NVFP4 models were refused only after their download, and planned as BF16

State: mended, in code that was never released and is now [a patch](../unreleased-features.md).

## How it showed

Of 89 published configs, five of NVIDIA's had no label. `relay plan` gave DeepSeek V3.2 in NVFP4 1,344 GB, and Llama 3.1 70B in FP8 141 GB, nearly twice its size.

## Cause

Older versions of NVIDIA's tool name the type only in `hf_quant_config.json`.

## Fix

An outline reads that file too, and it is fetched with the config (`model/outline.py`).

## Test

`test_so_is_nvfp4_whose_label_is_in_a_file_of_its_own` and the two after it in `tests/model/test_published_files.py`.

## Cost

One more small download for such models.
