# H3022: A lost gateway failed the running streams of a tenant that had a full share at the next

State: mended.

## How it showed

An independent test at the limits found it. A tenant had 40 chats at one gateway, and a batch job that filled its share at the other. The first lost power, and all 40 ended `stalled` a minute later.

## Cause

A coordinator held carried streams to the same shares of choices, prompt tokens and records as new ones.

## Fix

Carried streams count towards those shares, but are refused only at four times the first two, and three times the last. Some bound must stay, since a dishonest front could hoard grants.

## Test

`test_a_tenants_full_share_refuses_new_streams_and_only_a_far_larger_one_carried_streams`.

## Cost

After a loss, one tenant can hold up to four times as much of a coordinator's memory.
