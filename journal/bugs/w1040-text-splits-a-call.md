# W1040: Text after a call split that call in two, behind LiteLLM

State: mended

## How it showed

An independent test of the clients found it. Through LiteLLM's adapter from Messages to chats, two calls and a last sentence arrived as three calls, two of them broken. With one call the sentence was lost (P38).

## Cause

All that follows the first call's end is held until the output ends, and it left as one chunk. A chunk does not show the order of its text and its calls, and LiteLLM reads the text first.

## Fix

Each call has a chunk to itself, in the model's order, and only the last chunk has the `finish_reason`.
Under `return_token_ids` they stay one chunk. Such a client resumes from the ids that it has, so a break between two chunks would lose a call or repeat it.

## Test

`test_each_call_has_a_chunk_to_itself_unless_its_client_resumes_by_token_ids`, in `tests/gateway/test_call_delivery.py`.

## Cost

A few more chunks in a reply with calls.
