# W3010: Long `user_id`s shared a tenant

State: mended

## How it showed

In an independent test, two callers of Messages had ids that differed only after 256 characters. The second got 176 tokens of the first one's cache, and the bill had one tenant.

## Cause

`Metadata.user` cut the name to fit. By reading, names that differed only in half a character were merged too, in every dialect, since each half is read as U+FFFD.

## Fix

Such a name gets a 400, as a long `user` always did. If a key names the tenant, the id is not used, and so is not refused.
The first fix also refused a well-formed U+FFFD, which broke the script of [W307](w307-two-users-shared-a-row.md). Now only a body that had half a character is refused.

## Test

`test_a_name_that_would_be_taken_for_another_is_refused_unless_a_key_names_the_tenant` and `test_no_route_merges_names_that_differ_in_half_a_character` in `tests/gateway/test_valid_requests.py`.

## Cost

Without keys, callers with such names must choose others.
