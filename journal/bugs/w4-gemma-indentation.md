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

Up to a second more each time that the table is built, for 262,144 tokens.

## Attempts to break it

Six published tokenizers were built, and encoded as `transformers` does, but for the spaces of Llama 2 that W5 tells of.

The fix had made an added word such as `café` come out as U+FFFD, where it had been right. That is mended: an added token of several
bytes that the decoder would turn into no text is spelled as it is read. There alone, Relay's text is not that of `transformers`.
