# T567: A flood of new names can have a quiet tenant refused

State: open

## How it showed

[T31](t31-a-flood-of-strangers.md) left it, for a prompt that is no shorter than the flood's. Without API keys one caller can send such a flood, against P76.

## Cause

Tenants with no recent use are all equal, so they are served in order of arrival.

## Fix

None is possible for a newcomer: without keys, nothing tells its request from the flood's. A memory of who asks seldom once protected known tenants, and [was removed](../fair-queue.md) with the reserve that it served.
With API keys a caller cannot make up names.

We then tried to protect at least a tenant that had asked before, with a head start of half a prompt over names never seen. Among 600 strangers it asked four times, 7 s apart, and two were served, where none had been.
The other two were refused, since a tenant that has been served is behind every new name. Forgiving that would undo fair shares between real tenants. It did nothing for a newcomer either, so it was not kept.

The newcomer's case is one of symmetry. Swap its name with a stranger's, and the gateway sees the same flood. So whatever refuses some of the flood refuses the quiet tenant in some such run.

## Test

`test_a_quiet_tenant_is_served_in_a_flood_of_new_names_whose_prompts_are_no_longer_than_its_own` is expected to fail.
