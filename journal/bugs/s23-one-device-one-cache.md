# S23: People at one device shared a cache

State: mended.

## How it showed

Found in review, before a release. Without keys, two values of `metadata.user_id` were one tenant if both were JSON with the same `device_id`, whatever else they said.

## Cause

Claude Code's form was known by that one field ([T23](t23-each-session-a-tenant.md)).

## Fix

Only a value with its device, account and session is taken for Claude Code's, and the account stays in the tenant's name.

## Test

`test_two_people_at_one_device_are_two_tenants`, in `tests/gateway/test_valid_requests.py`.

## Cost

None known.
