# W50: A late system note dropped the turn's thoughts, and the cached prefix

State: mended.

## How it showed

After a note that followed a tool's result, Qwen3.5 and MiniMax M2 no longer saw their thoughts of that turn. Under their templates, DeepSeek's and Mistral Nemo's, most of the prompt was computed again.

## Cause

Relay made the note a user's turn, or the template moved it to the top. And the wording was chosen for each request, so one message could change all before it.

## Fix

The wording is learned from the template, and such a note goes at the end of the turn before it. See [the decision](../rewording-by-template.md).

## Test

`tests/gateway/test_growing_conversations.py`.

## Cost

Under those templates a note reaches the model inside a tool's result or a user's message, where it may weigh less.
