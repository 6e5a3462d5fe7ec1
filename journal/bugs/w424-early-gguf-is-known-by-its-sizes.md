# W424: An early GGUF file gets DeepSeek's or Kimi's values for fields that it lacks

State: open. No reader can fix it.

## How it showed

Found by a review of what the journal admits. Another model with their sizes or tokenizer, converted before GGUF had those fields, would be served with their groups of experts or their rotation. No such model is known.

## Cause

The converter left the fields out, and no tensor implies them.

## Why no fix can work

Two models that differ only in those fields give the same file. To refuse such files would refuse the early files of DeepSeek V3, R1 and Kimi K2 themselves, which are served rightly. See [W7](w7-served-as-another-model.md).

## Test

`test_an_early_file_of_another_model_does_not_get_deepseeks_groups`, in `tests/model/test_accounting.py`, is expected to fail.

## Cost

Converting the model anew gives it the fields.
