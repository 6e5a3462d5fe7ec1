# H202: One damaged page stopped `relay usage` on a gateway for good

State: mended

## How it showed

With one old page of its file zeroed, a gateway served on with no alert, and each `relay usage` there failed with advice to make room.

## Cause

Only the core set a damaged file aside, and it reads few pages.

## Fix

The agent does too, if another gateway answers. Alone, it leaves the only copy in place and says to restore it. `relay status` names a file that was set aside, since totals may be short.

## Test

`test_damage_to_a_page_that_no_core_reads_is_repaired_from_the_other_gateways`.

## Cost

The command that meets the damage still fails, the core restarts at its next write, and that gateway loses its records of requests.
