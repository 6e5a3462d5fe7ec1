# H365: a message with a word that is always a control token gets a 400

State: open

## How it showed

An independent test of the clients, with models of its own making: `Hello!` where `pad_token` is `!`, and `/nothink` under a `glm4` GGUF tokenizer. Every later turn of that conversation is refused too.

## Cause

A client's text must never become a control token, so Relay breaks such a text with a mark that the normalizer then removes. A single character cannot be broken, and a tokenizer that takes whole words first joins the pieces again. Relay then refuses, which is safe.

## Fix

None yet. A token that only pads, and that the model has learned as text, need not count as a control token. A whole word needs its pieces tokenized apart.

## Test

`tests/known_issues/test_spelling.py` is expected to fail.

## Cost

None.
