# H47: One picture in a history ended an agent's session

State: mended.

## How it showed

Codex's `view_image` and Claude Code's `Read` put a picture or a PDF in a tool's result. That turn got a 400, and so did every later one. So did half a character, where a client had cut a tool's output.

## Cause

A history was held to the same rule as a setting: what Relay does not know is refused. Behind that, the limit on a body was too small for a screenshot,
and gpt-oss's template refused any past reply that spoke of its channels.

## Fix

Any block or item is put into words, and named in `X-Relay-Ignored`. Pictures count apart from a body's text. See [the decision](../fields-and-histories.md).

## Test

`tests/gateway/test_histories.py`, and `test_pictures_count_apart_from_a_bodys_text` in `tests/gateway/test_api.py`. `python -m experiments.coding_agents --picture` runs the real agents.

## Cost

A caller who sends a picture gets an answer from a model that has not seen it, and must read the header to know. A history with over 32 MiB of pictures still gets a 413.
