# W1030: A changed limit took an open stream's pace off, or gave it the wrong one

State: mended

## How it showed

From an independent test of [the pacing of open streams](w521-long-answers-passed-the-limit.md). A limit of 4,000 tokens a minute was lowered to 3,999 under slowed streams. They at once ran at full speed, and that minute had 2.00 times the limit (P116).

By reading, a stream that was carried to another core was slowed for a limit that had been set or lowered since it began. Settings hold only for new requests.

## Cause

The arbiter gave one pace for a tenant, worked out from its present limit. A core could only take that or leave it. And a core took the limit of the moment when a stream came to it for the one that it began under.

## Fix

The arbiter says what the tenant was sent in the last minute, and how many streams it has. A core works out each stream's pace, from the greater of its first limit and the present one. A stream's grant has its first limit.

## Test

`test_a_stream_keeps_to_its_first_limit_under_a_lower_one` and `test_a_carried_stream_keeps_the_limit_that_it_began_under`, in `tests/gateway/test_tenant_limits.py`.

## Cost

Up to 9 bytes in each grant.
