# W932: Qwen Code ran the first half of a command

State: mended

## How it showed

An independent test of the clients found it. A limit on tokens cut `rm -r project/build`, and Qwen Code ran `rm -r project` (P38).
A search for the same mistake found it in Responses: from a stream, LangChain (`langchain-openai` 1.8) made the same half command a valid call. Messages did not have it.

## Cause

Chats and Responses sent a call's arguments as they came. Those clients repair the JSON, however the reply ends.

## Fix

Responses sends only whole calls, as Messages does, and the two now share that code.

A chat's call has only `{` for arguments until it is whole. A client repairs that to `{}`, so a call is named early only if its tool's schema refuses `{}` by `required`.
A `strict` tool's `required` does not count, since OpenAI has clients list optional parameters there too. Any other call is sent whole or not at all, as a custom tool's and a second call already were.

Naming no call early would be simpler. But P173 promises that a resumed chat goes on inside a call, and it still does so in every call that its client has had a part of.
A client that runs a tool without the parameters which it declared as required can still run a cut call, with none.

## Test

`test_a_chat_has_no_value_of_a_call_that_max_tokens_cut` and `test_a_cut_call_that_a_client_could_repair_and_run_is_not_sent`, in `tests/gateway/test_call_delivery.py`.
`test_a_resumed_stream_repeats_no_part_of_a_call_and_loses_none`, in `tests/gateway/test_resuming.py`.

## Cost

No client can show arguments as they are written. A reply that a limit cut may not show which call the model had begun.
