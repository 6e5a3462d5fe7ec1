# S731: Connections that were reset filled a front's memory

State: mended

## How it showed

From the same trial as [S730](s730-keyless-flood-holds-up-tenants.md). A caller with no key sent a request and reset its connection, 2,300 times a second. The front grew by 8 MB a second, and the gateway was at 707 MB after 50 s (P96).

## Cause

After a reset, uvicorn leaves the timer for an idle connection running, which held the whole request for 75 s. Each refusal of a key also left a cycle, through its traceback.

## Fix

The timer ends with the connection, and a refusal keeps no traceback. Under the same load the front went from 134 to 138 MB in 20 s.

## Test

`test_a_connection_that_is_reset_after_its_reply_is_held_by_no_timer` in `tests/gateway/test_garbage.py`, and the last of `tests/gateway/test_keyless_floods.py`.

## Cost

None.
