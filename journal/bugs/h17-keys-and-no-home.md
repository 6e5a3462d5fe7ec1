# H17: With keys and no home to write in, `relay up` ended its healthy cluster

State: mended. This is the first of H17's three cases.

## How it showed

`relay up --api-keys` waited 300 s while its cluster served, and then said that no ring had formed.

## Cause

It reads `/status` with a key derived from a secret in the user's state home. Without that file it sent none, and took the 401 for
a cluster that was not up yet.

## Fix

With nowhere to keep the secret, a process makes one and hands it to its children in their environment. `relay status` from another
process then needs an operator's key, as it did.

## Test

`test_with_keys_and_no_home_it_sees_its_cluster_serve` in `tests/testbed/test_up.py`.

## Cost

None.

## Attempts to break it

Only read. Nothing was found.
