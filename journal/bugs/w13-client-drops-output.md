# W13: Relay's own client dropped tool calls, and mixed a list of prompts into one stream

State: mended. A chunk has all of the output, and a list of prompts is refused.

## How it showed

`chat(..., tools=...)` gave no trace of the call. `complete([a, b])` mixed two outputs, and returned when the first ended.

## Cause

`Chunk` had only the text, and only `n` was checked. Reasoning, scores, traces and usage were dropped too.

## Fix

`Chunk` has `reasoning`, `tool_calls`, `logprobs`, `trace` and `usage`. A prompt's scores are held until its first token, so that a retry
does not repeat them. A list of prompts raises `ValueError`. An error that every gateway would repeat is raised at once.

## Test

`tests/gateway/test_client.py`.

## Cost

None.

## Attempts to break it

A chat with reasoning, text, two calls and prose after them was broken at every token. Each time the client gave the same text, calls, scores and usage.
