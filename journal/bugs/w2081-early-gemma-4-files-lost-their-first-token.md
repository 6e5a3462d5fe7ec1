# W2081: With an early GGUF file of Gemma 4, a completion's prompt lacked its first token

State: mended, in code that was never released and is now [a patch](../unreleased-features.md).

## How it showed

Found by reading llama.cpp, which overrules these files. Chats were right, since the template writes that token itself.

## Cause

The converter first wrote `add_bos_token` as false, and Relay believed it.

## Fix

A Gemma 4 vocabulary always adds the token (`model/gguf/vocabulary.py`).

## Test

`test_gemma_4_gets_its_first_token_though_an_early_file_denies_it` in `tests/model/test_published_forms.py`.

## Cost

A file that means it cannot say so. A prompt of token ids is still taken as it is.
