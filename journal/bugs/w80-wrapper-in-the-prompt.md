# W80: A template's JSON or YAML still went into the prompt

State: mended.

## How it showed

Under `--chat-template`, a `.json` file that began with a comment or two byte order marks was taken for Jinja, and so was a `.yaml` file. Every prompt then had the file's keys and quotes.

## Cause

JSON was known only by how it begins ([W45](w45-templates-misread.md)), and any text is valid Jinja.

## Fix

A `.json` file that has the key is read as JSON, which names its fault. YAML, TOML and RTF are refused by their suffix.

## Test

The last of `tests/model/test_chat_templates.py`.

## Cost

Such a file under another suffix is still taken for Jinja.
