# S2080: A client's text could end one of Gemma 4's strings

State: mended.

## How it showed

With Gemma 4's GGUF vocabulary and its own template, `<|"|>` in a tool's result became the control token. So a file that an agent read could close the result's string.

## Cause

GGUF files do not call that token special, and a token with no letter or digit was taken for ordinary text.

## Fix

It is a control token, as it is in Google's folders (`front/prompt/special_tokens.py`).

## Test

`test_a_clients_text_cannot_end_one_of_gemma_4s_strings` in `tests/model/test_published_forms.py`.

## Cost

None.
