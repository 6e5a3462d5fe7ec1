# H365: a message with a word that is always a control token gets a 400

State: mended

## How it showed

An independent test of the clients, with models of its own making: `Hello!` where `pad_token` is `!`, and `/nothink` under a `glm4` GGUF tokenizer. Every later turn of that conversation is refused too.

## Cause

A client's text must never become a control token, so Relay breaks such a text with a mark that the normalizer then removes. A single character cannot be broken, and a tokenizer that takes whole words first joins the pieces again. Relay then refuses, which is safe.

## Fix

A single character that only pads no longer counts as a control token. A word that the vocabulary would join again is cut by a second mark, which stays until words are split, so that its pieces are tokenized apart.

## Test

`tests/gateway/test_spelling.py` has both.

## Cost

A text that has no other spelling is still refused: a control token of one character, or such a word if its tokenizer would put a space at the cut.
