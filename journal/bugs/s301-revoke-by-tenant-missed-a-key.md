# S301: `relay keys revoke --tenant` exited 0, and missed a confirmed key

State: mended

## How it showed

An independent test of the operator's tools gave the command on a gateway that had been cut off while a key was made. The cut healed as the command waited to be confirmed.

## Cause

The keys were selected after asking only the gateways that had lately answered, even if that was none.

## Fix

A change is decided only once most gateways have answered a call that began after the command did, with all of their keys. For `--tenant` and `--not-in`, one whose disk may be an old copy does not count, as for admitting a machine. Failing that, the keys that are known are revoked all the same, and the command fails. A key that is named is still revoked at once.

## Test

`test_a_gateway_that_was_cut_off_does_not_claim_to_have_revoked_all_of_a_tenants_keys` in `tests/agent/test_commands.py`.

## Cost

Without a majority, a command takes 5 s to fail. With one of three gateways gone and another restarted since, `--tenant` and `--not-in` exit 1 until the first is back or removed.
