# H44: A gateway that heard of a large roster answered nobody while it printed the names

State: mended

## How it showed

Found by the test suite. `test_no_roster_is_too_large_for_a_revocation` failed once on busy cores: `relay token --revoke` said that only one of two
gateways had it, since a TLS handshake with the other had timed out.

## Cause

The gateway printed a line for each machine that was new to it, on the event loop of its registrar. For 40,000 that took 8.5 s on a quiet core.
The test usually passed only because the command's later rounds came after that.

## Fix

Beyond 50 machines at once, it prints their number. The test that failed is unchanged.

## Test

`test_a_gateway_that_hears_of_a_crowd_does_not_stop_to_name_them_all` in `tests/agent/test_old_disks.py`.

## Cost

The terminal does not name such a crowd.
