# W30: With no tools, some templates told the model that it had some

State: mended

## How it showed

Found by a tester of the clients. Under a template that asks `tools is not none`, as Nemotron's does, a plain chat got the prompt for tools, or a 400.

## Cause

`transformers` passes `tools` and `documents` as `None`. Relay left them undefined, which to Jinja is not none.

## Fix

Both are `None` unless given. A template that cannot take that, since it goes through the tools unguarded, is rendered as before.
A folder's template also gets every token that its settings name, such as `sep_token`, which used to come out as nothing.

## Test

`test_what_a_request_leaves_out_is_none_to_the_template` and the next, in `tests/gateway/test_conversations.py`.

## Cost

Prompts change under such templates.
