# S12: The line `// old-key tenant` made `//` a valid key

State: mended

## How it showed

Found by a tester with files as people write them. A key was switched off with `//`, and `Authorization: Bearer //` was then served. `KEY acme  # laptop` gave the tenant `acme  # laptop`,
so one customer's keys had a share and a cache each, and an operator's key with a remark could not read `/status`.

## Cause

The first word of any line that did not begin with `#` was a key, and all the rest was its tenant.

## Fix

`coordinator/keys/keys_file.py` takes a `#` word for a remark, and refuses by its number any line that is not plainly `KEY` or `KEY TENANT`. The migration drops a stored key that has no letter or digit,
along with its tenant, which is the real key in the clear. It also cuts remarks from stored tenants.

## Test

`test_a_line_that_is_not_plain_is_refused_by_its_number_and_not_quoted` in `tests/gateway/test_keys_file.py`, and
`test_remarks_and_lines_that_were_switched_off_are_neither_keys_nor_tenants` in `tests/agent/test_old_keys.py`.

## Cost

A file with a tenant of two words, or a key with a comma, a semicolon or a quote, no longer starts. If 0.4 had shared such keys they are still the cluster's.
