# W932: Qwen Code runs the first half of a command that a limit cut

State: open.

## How it showed

Found by an independent test of the clients. The model was writing `rm -r project/build` when `max_tokens` ended it, and Qwen Code 0.15, under `--yolo`, ran `rm -r project`. Codex, opencode and Claude Code ran nothing.

## Cause

A streamed chat sends its first call's arguments as they come, and then `length`. Qwen Code repairs that JSON, and heeds `length` only for its editing tools.

## Fix

None was tried. Sending a chat's calls only whole, as Messages does, would avoid it. But the API's page promises that those arguments stream, and that a chat resumes inside a call, so every other client would lose that.

## Test

`test_a_streamed_chat_has_no_half_of_a_command_that_a_client_could_repair`, in `tests/known_issues/test_ambiguous_outputs.py`, is expected to fail.

## Cost

None.
