# W486: Harmony's marks reached the answer

State: mended.

## How it showed

Found by an independent test of the fixes to schemas and calls. A turn that ended in an empty header added `<|start|>user` to the answer. Code for Harmony's own `python` that began with a brace got a 500.

## Cause

Only the assistant's header with a known channel was taken off unmarked text. And a brace after any recipient began a call.

## Fix

Any role, and a channel with no name, are taken off. `python` is a call only if the request has a tool of that name.

## Test

`test_an_empty_header_and_code_for_harmonys_python_leave_the_answer_alone`, in `tests/gateway/test_whole_values.py`.

## Cost

None known.
