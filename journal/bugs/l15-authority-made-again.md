# L15: A missing `ca.pem` made `serve` overwrite the authority's key

State: mended

## How it showed

Found by a tester of the operator's tools. After a restore that was cut short, `serve` silently made a new authority over the intact key, and its worker could never
call it again. An empty `replica.json` or `port-from-7400` ended each start in a traceback.

## Cause

Whatever read an authority made one if its certificate was missing. The two records were read as if they could not be damaged.

## Fix

Only founding a cluster makes an authority, and it keeps a key that is there. Elsewhere a missing file is an error that says where to find a copy.
A damaged record counts as none. Without its last settings, `serve` starts etcd afresh, as it does for new ones.

## Test

`test_a_lost_certificate_does_not_cost_the_authoritys_key` and `test_a_machine_does_without_the_records_that_it_can_make_again` in `tests/agent/test_damaged_files.py`.

## Cost

Such a gateway does not start until the files are put back.
