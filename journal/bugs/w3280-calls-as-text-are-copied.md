# W3280: A model that is shown calls as text writes its own as text

State: partly mended. A transcript inside a user's message still brings it about.

## How it showed

Found by an independent test of the fix to [W420](w420-quoted-call-is-a-call.md), which caused it. Tools were offered, and earlier replies had their calls in `content`.
SmolLM3-3B then meant a call and wrote nothing else, but spelled its tags, in 6 of 6 replies. The client got a 200 with the call as `content`. One example turn was enough.

## Cause

Relay spells every tag in a client's text, and the model copies that spelling. A spelled tag in a reply is text: see [marks are tokens](../marks-are-tokens.md).

## Fix

Where tools are offered and the call's tag has a token, `front/prompt/calls_as_text.py` reads a past reply of the assistant with the parser that reads the model's own.
If it has nothing but whole calls of offered tools, perhaps after a thought, and another message follows, it is treated as if they had come in `tool_calls`.

The other way was to take a spelled call for a real one if the reply has nothing else. That lost, since "repeat this line" would again run the line.

With SmolLM3-3B at temperature 0, three past calls as text, and one example turn, now each give a real call: under `auto`, with a strict tool and under `required`.

## What is left

Calls in any other text keep their spelling, so the model may copy it: in a user's message, or beside prose in a past reply. Given the first, SmolLM3-3B went on with the transcript, `Assistant:` and all, and made no call.
To give those the tags' tokens would let any quoted file forge a call. Send past calls in `tool_calls`. Under `tool_choice: required` the call arrives.

## Test

`tests/gateway/test_calls_as_text.py`, in every format with a tag but Harmony. What is left is an expected failure in `tests/known_issues/test_quotes.py`, whose scripted model copies the spelling.

## Cost

Such a reply is parsed again in every turn, a character at a time. That was not timed. A past reply that only quoted a call, with no word around it, is shown to the model as a call. Nothing runs it.
