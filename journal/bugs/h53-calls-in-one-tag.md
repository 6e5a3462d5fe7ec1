# H53: Several whole calls inside one tag were a 500

State: mended. A call that can be read in only one way is delivered, if the model's own end of turn follows.

## How it showed

SmolLM2-1.7B, asked for several things, got `invalid_tool_call` for five of six questions. Its calls were whole and valid, and shared one `<tool_call>`.

## Cause

[W1](w1-faulty-tool-calls.md) made anything after a call's JSON an error, but for a closing mark, since a stray quote closes JSON early.

## Fix

Each reader knows its format's *slips*: a list or several calls in one tag, and a list of parameters whose closing tag is left out. After a slip all is held back.
It is delivered only if nothing but whole calls comes before the model's own end of turn (`front/tools/parts.py`). [Tool calls](../tool-calls.md) says which slips were left out, and why.

## Test

`tests/gateway/test_call_slips.py`. W1's tests are unchanged.

## Cost

A request with `</tool_call>` among its stop strings gets `length` for such calls.
