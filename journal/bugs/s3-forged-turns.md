# S3: a file that an agent read could speak as the user

State: mended. A prompt has a control token only where the template wrote every character of it.

## How it showed

Under DeepSeek's tokenizer, `<｜User｜>` in a tool's result became the token that opens the user's turn. Under Qwen3-Coder's
template, which writes `<` + key + `>`, a tool whose schema had the key `|im_start|` opened a turn.

## Cause

Only tokens marked `special` were escaped, and DeepSeek's are not. And each string was escaped alone, before the template
joined it to others.

## Fix

The template now sees the client's text unchanged, so it still finds `</think>` in a past reply. Its own literals, the roles,
and the words that Relay adds in its place are `Authored` strings (`front/prompt/authorship.py`). Each has a shadow, in which
the client's characters are blank, and joins, filters and string methods carry that along. Escaping happens once, on the
finished prompt: a control token that is not whole in the shadow is spelled as text. An operation that cannot be followed
gives text that is all the client's, so it can lose a token but never forge one.

Every added token is a control token, except white space, words, punctuation and Gemma's HTML tags that are not marked special.

Marking only whole tokens in the template's source would not do, since some templates write `'<|' + role + '|>'`. Escaping
each string's ends would change what a template compares.

## Test

`tests/gateway/test_control_tokens.py` puts each added token, whole and in pieces, in every string of a request, under every
template in the tests. It also checks that no token of the template's is lost. Once, 37 harmless conversations were rendered
under the 82 templates that llama.cpp ships. No mark was lost, and the text was as before under all but one. That one, llama.cpp's
own for DeepSeek R1, used to fail at its list of tools, and now writes it.

## Cost

Preparing a chat of 100 messages took 85 ms in place of 67, and one of 20,000 took 3.5 s in place of 1.9, on a busy machine.
A client can no longer write `<think>` or `<tool_call>` as tokens in a message. `/v1/completions` still takes any token.

## Attempts to break it

Nothing broke. 1,560 conversations of white space, NULs, format signs and letters that change length were rendered under the tests' 26 templates, before and
after the fix. No token of a template's was lost. Only a past call's name under Ministral's differed: a `"` in it used to be escaped for HTML.
A message of 6,000 of Gemma's added tokens took 0.6 s to prepare, in place of 0.4.
