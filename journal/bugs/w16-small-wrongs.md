# W16: Four small wrong answers

State: mended. All four reproduced.

## How it showed

1. A message's `images`, or its misspelt `contnet`, was dropped with a 200.
2. An echoed prompt's `text_offset` fell behind after each character that tokens split.
3. After a later stage was replaced, `cached_tokens` said 192 of a prompt that the new stage computed whole.
4. A POST with `Upgrade: h2c`, as Java's client and `curl --http2` send, got "The body is not JSON".

## Cause

1. Every part of a conversation ignored all unknown fields, since clients send notes back on past replies.
2. Each token was decoded alone.
3. The count was the first stage's alone.
4. The HTTP parser skips the body of a request that offers an upgrade.

## Fix

1. Those notes are listed. Any other field that is not empty gets a 400, in every dialect.
2. The tokens are decoded in a row, and matched to the echoed text.
3. The count falls to the first row that is sent again.
4. A new parser reads the request again without the offer.

## Test

1. `test_a_bad_chat_is_refused_by_the_name_of_its_field`, `test_every_dialect_refuses_a_messages_unknown_field_and_drops_only_notes`
2. `test_an_echoed_prompts_offsets_count_characters_that_tokens_split`
3. `tests/simulator/test_cached_tokens.py`
4. `test_a_post_that_offers_an_upgrade_keeps_its_body`

## Cost

A client that keeps a note which is not on the list gets a 400 that names it.

## Attempts to break it

The list of notes held. Codex, Claude Code, opencode and Qwen Code each ran four turns with reasoning, parallel calls and a call that they rejected.
LiteLLM sent its replies back in three dialects, streamed and whole. So did both official SDKs, from `create`, `parse` and `stream`, as objects and through
`model_dump` and `to_dict`. None got a 400.
