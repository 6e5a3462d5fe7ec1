# T23: Without keys, each Claude Code session computed its system prompt again

State: mended.

## How it showed

A prompt of 1,519 tokens had 1,504 cached within a session, and none in the next.

## Cause

Messages' `metadata.user_id` names the tenant where no key or `user` does, and Claude Code's has the session's id in it. Tenants never share a cache.

## Fix

Of Claude Code's two forms of that field, only the device and the account name the tenant. Any other value is taken as it is.

With the real agent and the toy, a second session had 13,760 of its 17,061 tokens cached.

## Test

`test_claude_codes_sessions_are_one_tenant_and_its_devices_are_not`, in `tests/gateway/test_valid_requests.py`.

## Cost

One machine's sessions share one tenant's turn in the queue.
