# W484: Strings that their RFCs allow were changed or refused

State: mended.

## How it showed

Found by an independent test of the fixes to schemas and calls. The leap second `15:59:60-08:00` arrived as `15:59:20-08:00`. Port 99999 and `a@[ipv6:::1]` got a 500.

## Cause

W333 made the formats' patterns too narrow.

## Fix

A leap second is allowed in each zone of whole hours, at that zone's hour. A port is any digits, and the address may begin `ipv6:`.

## Test

`test_a_leap_second_is_valid_in_each_zone_at_its_own_hour` and `test_a_rare_string_that_its_rfc_allows_has_the_format`, in `tests/gateway/test_guide_and_check.py`.

## Cost

A leap second in a zone such as +05:30 is refused, as it always was.
