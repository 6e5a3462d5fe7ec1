# W22: With tools and a JSON format, Llama 3 could never answer

State: mended. A call opens with the same lexemes as a document.

## How it showed

Found by a tester of the clients. Under `tool_choice: auto`, 40 draws of 40 were calls, so an agent would loop for ever.

## Cause

Llama's call has no tag. Its opening was one literal, and llguidance's lexer never backs up, so after `{"` only the call was left.

## Fix

The opening is written in JSON's own lexemes, so both stay possible until they differ.

## Test

`test_a_model_whose_calls_have_no_tag_may_answer_in_json_beside_its_tools`, in `tests/gateway/test_content_fidelity.py`.

## Cost

A document that is nothing but a tool's `name` and then an object of `parameters` is still a call: in that format they are the same text.

## Attempts to break it

**Broken, and mended.** A tester of the fixes had the answer `{"id": 7, "name": "restart"}` come back as a call. Beside a format, the parser now takes for a call
only what the grammar writes as one. So such a call of Llama's is sent whole, not streamed, and is text if a limit cuts it. Without a format, it needs its arguments.
A relative is mended too: in the formats with tags, a JSON answer that quoted a call in one of its strings made that call.
The test is `test_an_answer_that_resembles_a_call_is_an_answer`.

**Broken again, and mended.** Beside `json_object`, a call with `arguments` or `"type": "function"` then came back as the answer, as a tester of the fixes found.
Where any object is an answer, a tool's name with an object of arguments, and at most that `type`, is now a call. The cost is that such an object cannot be the answer.
Beside a schema it still is the answer, since the schema asked for it. The test is `test_a_call_in_another_spelling_is_a_call_unless_the_answers_schema_asks_for_it`.
