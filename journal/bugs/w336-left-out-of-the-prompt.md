# W336: The model was not shown what the client sent, and nothing said so

State: mended.

## How it showed

Found by an independent test of the clients. A patch that failed had the prompt of one that worked. A continued message lost its calls. gpt-oss saw `any` for all behind a `$ref` or an `anyOf`. A search for more found that most templates drop a message's `name`.

## Cause

A result's `output` hid its other fields. A continued prompt is cut where the content ends. And only a tool's name was marked, to see what a template drops.

## Fix

- A built-in tool's result shows its status and its other fields. Any other status of failure, and a name that is not shown, is named in `X-Relay-Ignored`.
- Continuing a message with calls gets a 400.
- A schema's names, listed values, descriptions and limits are marked too (`front/prompt/schema_marks.py`). If the template drops one, the whole schema is added to that tool's description. So the model keeps the layout that it was trained on.

## Test

`test_a_patch_that_failed_is_shown_to_have_failed` and the five after it, in `tests/gateway/test_histories.py`.

## Cost

Such tools make gpt-oss's prompt longer. A request with tools renders them once more.
