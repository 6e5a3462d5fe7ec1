# W4: Gemma 3 from a folder wrote every indentation as `▁▁▁▁`

State: mended. Every token is spelled as the tokenizer's decoder spells it, and that is checked as a model loads.

## How it showed

Gemma's `tokenizer.json` lists its runs of spaces as added tokens. The token ids were right, so no comparison with the
reference saw it. Stop strings and grammars saw the wrong text too.

## Cause

The table of token bytes took an added token's content as it stood. The decoder makes no such exception.

## Fix

Added tokens go the same way as all others, and that way is found by asking the decoder. The finished table is then compared with
`tokenizer.decode`, token by token. A decoder that no table can follow is refused before any node starts.

The published tokenizers of Gemma 3, Llama 3.1, Qwen3, gpt-oss and DeepSeek V3, and a SentencePiece one, pass that check. So do
llama.cpp's vocabularies of Llama 2 and 3, Qwen2, Qwen3.5 and GPT-2.

## Test

`tests/model/test_text.py`: each architecture's text equals what `transformers` decodes, on code with indentation, tabs and
multi-byte characters. Its tokenizers are small ones of the published kinds.

## Cost

Up to a second more each time that the table is built, for 262,144 tokens. A byte-level tokenizer's added token such as `café`, all
of whose letters also stand for bytes, is now spelled as its decoder spells it, which is wrongly. `transformers` does the same.
