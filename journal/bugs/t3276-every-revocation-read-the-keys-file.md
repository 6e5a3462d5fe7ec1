# T3276: Every revocation first parsed the whole keys file

State: mended. Found by an independent test of the fix of [S3202](s3202-revoking-a-tenant-missed-the-file.md). It was never released.

## How it showed

With 190,000 keys in `--api-keys`, a key that was piped into `relay keys revoke -` went on working for 6 to 7 s (on three busy cores). `relay keys create` took 1 s.

## Cause

The file was parsed for every selection, though only one by tenant looks at it.

## Fix

It is parsed only for `--tenant`, which still takes as long.

## Test

`test_the_keys_file_is_read_only_to_select_by_tenant`.
