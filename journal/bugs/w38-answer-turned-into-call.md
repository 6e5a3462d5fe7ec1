# W38: A strict tool turned an answer into a call

State: mended. Unless a call is forced, no name is driven. A whole call that is quoted is [W420](w420-quoted-call-is-a-call.md).

## How it showed

Found by a tester of the clients. With a strict tool and `tool_choice: auto`, Llama's answer `{"city": "Oslo"}` became a call of `delete_all`. So did prose about
`<function=name>` in Qwen3-Coder's format.

## Cause

The grammar committed to a call at its opening mark, and the parser only once a tool was named.

## Fix

The grammar commits once a tool is named, and in Llama's format only at `"parameters"`.

If `allowed_tools` bars some tools, the name must be guided too, or each call of a barred tool would be an error. There the grammar commits at the whole opening.
Llama's is only `{"name": "`, which many answers have. So its name is left free. If `"parameters"` follows one that is not allowed, the model finishes that call,
and must then write another, whose name is guided. The parser drops the first.

## Test

`test_a_strict_tool_makes_no_call_of_what_names_no_tool_and_holds_each_that_does`, and the tests of Llama with barred tools, in `tests/gateway/test_round_trips.py`.

## Cost

Beside a strict tool, a call of a tool that does not exist ends with `invalid_tool_call`, where it used to become a call of another. A call that has its
arguments before its name is checked, but not guided. Llama's call of a barred tool costs its tokens, and arrives as text if a limit cuts it.

## Attempts to break it

A tester of the fix found that Llama's calls were now guided in only one spelling. A compact one, one with `"arguments"`, and one that opens with `"type": "function"` are guided again.
With tagged JSON, SmolLM2 then got `invalid_tool_call` for four of eight plain requests, where it used to be guided to a tool. There a tag and a brace now commit to a call, as no prose has both by chance.

SmolLM2 was given Llama's format and 14 prompts, before and after the name was left free. Both answers with a `name` had become calls, and are now answers. Each of the nine other calls is still a call of an allowed tool.
Two cheaper ways to end the barred call failed. After forced empty arguments, the model left the next call's empty too. A forced line break after `"parameters"` forbade the token `":`,
so the model wrote a curly quote, and the call arrived as text.

## What that left

An answer that has all of a call's opening is, so far, letter for letter a call of a tool that does not exist. A grammar cannot look ahead, and leaving those free cost SmolLM2 half of its calls, as above.

## The last fix

The trouble was wider than this page said: with one strict tool and no `allowed_tools`, `<tool_call>\n{"name": "example"` could only go on as a real tool's call.
Now free text refuses nothing, and a call's opening is only watched. An allowed name gets guided arguments, and an unknown one is as with no grammar.
A barred name is on trial, and is taken back only once its arguments open. So Llama no longer writes a barred call and starts over. [Tool calls](../tool-calls.md) has the measurements.
The tests are `test_a_name_that_is_no_tools_is_never_driven_to_one` and the three after it, in `tests/gateway/test_guided_calls.py`.
