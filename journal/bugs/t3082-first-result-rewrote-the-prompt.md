# T3082: With SmolLM3, the first tool result rewrote the whole prompt

State: mended.

## How it showed

Found by independent tests of replies and of models. An agent's first prompt had 918 tokens, and its second found 32 of them cached.

## Cause

SmolLM3's template lists tools but drops past calls. So from the first call on, Relay described the tools in its own words, in another system message.

## Fix

A probe finds that the template needs `Fix.CALLS_IN_TEXT`. The tools then stay with the template, and only calls and results are reworded.
The first wording of these caused [W3270](w3270-no-answer-after-a-result.md). All that were tried are in [wording a tool's result](../wording-a-result.md).

## Test

`test_a_call_in_text_has_one_empty_thought_and_its_result_is_marked`, in `tests/gateway/test_rewording.py`: each prompt begins with the one before.
Both tests that found the bug pass. In the one with 20 tools, 6,784 of the last turn's 6,786 tokens are cached.

## Cost

Conversations with calls get other tokens from SmolLM3 than in 0.7. See also W3270's costs.
