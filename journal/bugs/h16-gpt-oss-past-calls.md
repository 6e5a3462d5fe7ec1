# H16: A gpt-oss conversation with 900 past calls was refused as too costly

State: mended. 900 calls now take 0.4 s to render, and 3,000 take 1.4 s, as under the other templates.

## How it showed

With gpt-oss's own template, 900 calls and their results took 6.4 s of processor time, where a body of that size may have 2.5.

## Cause

For each call, the template looks through every later message for a reply. The eleven other real templates in the tests take time in proportion to the calls.

## Fix

That loop is given only the last reply, or one message if no reply follows, which tells it the same (`front/prompt/chat_template.py`). It is changed only where
its whole text matches, so any other template runs as it is written. A limit that grows with the square of the turns was rejected: it would let one request hold a helper for minutes.

## Test

`tests/gateway/test_long_conversations.py` counts the work under each real template, and compares gpt-oss's prompts with those of its whole scan.

## Cost

None.
