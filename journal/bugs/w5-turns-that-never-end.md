# W5: The small Qwen3.5 folders never ended a turn, and `<think>` was lost

State: mended. One rule ends a turn in both formats, and a folder's tokenizer has every token that its files declare.

## How it showed

A chat ran on to `max_tokens`, and the model wrote the user's next turn. Some of Gemma's GGUF files wrote on past `<eos>`.
A token that only `tokenizer_config.json` declares was spelled out in prompts, and was empty in replies.

## Cause

Each format had its own rule. A folder's `eos_token` counted only if the configs named no token, and GGUF's list lacked `<eos>`.
The tokenizer was read from `tokenizer.json` alone.

## Fix

`model/end_tokens.py` has the rule: every token that any of the files names as an end, and every usual one that the vocabulary has.
One beyond the vocabulary is left out. `model/folder_tokenizer.py` adds the tokens of `tokenizer_config.json`, or of the older
`added_tokens.json` and `special_tokens_map.json`, and refuses files that disagree on an id.

`tokenizer.json` remains the authority on how text is split. `transformers` 5 rebuilds some tokenizers from their class instead, and so
its Llama 2 treats a space at the start, or after a special token, otherwise than the file says.

## Test

`tests/model/test_text.py`. Two tests in `tests/model/test_checkpoints.py` now expect `<|endoftext|>` among the ends as well.

## Cost

A model that gains an end token has a new fingerprint, and its distilled drafter must be made again. Opening a folder reads the names
in `tokenizer.json`, which takes 0.4 s for Gemma's.

## Attempts to break it

Six published tokenizers gave the expected ends. A GGUF file from Ollama's converter lists its ends in `eos_token_ids`, which was refused.
They now end a turn.
