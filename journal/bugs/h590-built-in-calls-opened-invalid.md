# H590: A streamed call of a built-in tool opened with an invalid item

State: mended

## How it showed

Found by an independent test of the clients. Vercel's `streamText` refused the stream, and ran no `shell`, `local_shell` or `apply_patch`.

## Cause

Until the call was finished, its `action` or `operation` was empty.

## Fix

It has blank values for the fields that OpenAI's schema requires.

## Test

`test_a_built_in_tool_is_called_by_its_own_item_which_can_be_sent_back`, in `tests/gateway/test_valid_requests.py`.

## Cost

A patch opens as an `update_file` with no path. Only its finished item says what it is.
