# W45: A model's chat template was passed over, or its file's wrapping reached the prompt

State: mended

## How it showed

Under `--chat-template`, a byte order mark began every prompt, and a `chat_template.json` put its JSON there. A model's `tool_use` template was never used, and
one that had only `chat_template.json` had no template.

## Cause

Relay knew two of the places that `transformers` reads, and one template. Any text is valid Jinja, so no wrong file was an error.

## Fix

`model/chat_templates.py` finds them all, for folders, GGUF files and the option. See [users' files](../users-files.md).

## Test

`tests/model/test_chat_templates.py`, against `transformers`.

## Cost

A model with a `tool_use` template has other prompts for chats with tools, and another fingerprint.
