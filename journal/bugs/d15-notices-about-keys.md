# D15: A lost file of keys brought advice to revoke them all, and an empty one brought none

State: mended

## How it showed

While `--api-keys FILE` was missing, the terminal and an alert named the `relay keys revoke` for every key of the cluster's. A file that was empty, or had only revoked keys, let nobody in without a notice.
A `create` that was not confirmed said "done" and printed no key. And nothing said which `--state-dir` the commands need after `relay up`.

## Cause

A missing file counted as one that lists nothing, and `no_key` was only for gateways without a file.

## Fix

A missing file raises only `flawed_file`, and one with no usable key raises `no_key`. The two messages say the rest.

## Test

`test_a_lost_file_is_no_reason_to_revoke_its_keys` and `test_a_file_that_lets_nobody_in_is_noticed` in `tests/gateway/test_keys_file.py`.

## Cost

None.
