# W305: Editing a key's tenant billed its open streams to both

State: mended.

## How it showed

An independent test of the accounts edited `--api-keys FILE` under five streams. They were told 1,500 tokens, and each of the two tenants was billed 1,500.

## Cause

The core looked the key up again for each report, and opened a second tab for the new tenant.

## Fix

A report carries the grant that its stream was admitted with, and is billed to the tenant named there.

## Test

`test_a_report_is_billed_to_the_tenant_that_was_admitted` in `tests/gateway/test_grants.py`.

## Cost

None.
