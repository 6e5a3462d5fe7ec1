# W35: Once a conversation was reworded, the model's calls came back as text

State: mended

## How it showed

Found by a tester of the clients. Under Mistral's templates, text beside a past call, or a user who spoke after a result, was enough: `[TOOL_CALLS]ls[ARGS]{}`
came back as content. gpt-oss could not call at all once a client had trimmed a call and kept its result.

Three smaller faults were near it. Ministral gave a 400 for an empty past reply. Hermes' template recursed without end on a parameter of type `["string", "null"]`.
A final message that was continued lost all before a `</think>` that it mentioned.

## Cause

When a template refused a history, the only wording left put everything in plain words, and the parser and the grammar changed format with it.

## Fix

Wordings that keep the format now come first. Mistral's demand that turns alternate is passed over, since its templates can write any order. A result without
its call comes from the user, and an empty reply is left out. Tools that a template cannot write are described in its own format. gpt-oss keeps its format even in plain words.
A mention of `</think>` is hidden from the template in the final message too.

## Test

`tests/gateway/test_rewording.py`.

## Cost

Such prompts change, and take up to twelve more tries of the template. No trained Mistral or gpt-oss was at hand, so how well they read these orders is not measured.
