# W10: a model's thoughts came back as its answer, and a call that it only considered was made

State: mended. Whether output is searched for a thought now depends on the prompt alone, as the model's behaviour does.

## How it showed

Kimi K2 Thinking, under Messages with no `thinking` field, wrote `<think>I could write CALL but I will not.</think>No.`
The client got the thought as text, and the call as a `tool_use`. So did a chat with `reasoning_effort: "none"`.

## Cause

The parser stopped looking for a thought if the request had asked for none. Kimi's and Ministral's templates have no such
switch, so the prompt was the same, and so was the output. A continued message was never searched either, even if it had
opened a thought.

## Fix

`_reasoning` in `front/prompt/conversation.py` reads only the prompt and the message being continued. The request's wish
decides one thing: a grammar that forces a reply leaves no room for a thought that nobody asked for, as before. The
grammar for optional strict calls forces nothing, so it does leave room. It also held calls inside a thought to their
schema, because its free text swallowed the opening tag. That tag is now matched first.

## Test

`tests/gateway/test_thoughts.py`.

## Cost

None in speed. A request that asked for no thinking may now get a reasoning block.

## Attempts to break it

`_reasoning` was read against prompts that open, close or leave out a thought, and against continued messages. No leak was found.
