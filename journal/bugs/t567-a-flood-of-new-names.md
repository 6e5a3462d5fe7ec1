# T567: A flood of new names can have a quiet tenant refused

State: open

## How it showed

[T31](t31-a-flood-of-strangers.md) left it, for a prompt that is no shorter than the flood's. Without API keys one caller can send such a flood, against P76.

## Cause

Tenants with no recent use are all equal, so they are served in order of arrival.

## Fix

None is possible for a newcomer: without keys, nothing tells its request from the flood's. A memory of who asks seldom once protected known tenants, and [was removed](../fair-queue.md) with the reserve that it served.
With API keys a caller cannot make up names.

## Test

`test_a_quiet_tenant_is_served_in_a_flood_of_new_names_whose_prompts_are_no_longer_than_its_own` is expected to fail.
