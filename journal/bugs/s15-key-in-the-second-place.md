# S15: The line `acme sk-…` made `acme` a valid key, and stored the real one in the clear

State: mended

## How it showed

Files with the tenant first, or with numbered lines, were imported. `Bearer acme` and `Bearer 1.` were then served, and the real keys lay in `keys/` as tenants' names, where nothing is ever deleted. `[customers]` was a key too.
Piped into `relay keys revoke -`, such a line revoked its first word.

## Cause

Any two plain words were a key and a tenant, but for a list of first words such as `Bearer`.

## Fix

`coordinator/keys/keys_file.py` refuses a line whose first word looks like a name while its second looks generated, and a key in `[]` or `<>`. A gateway's terminal names the lines of keys that are short enough to guess, as `import` did.

## Test

`test_a_line_that_is_not_plain_is_refused_by_its_number_and_not_quoted` and the two tests after it, in `tests/gateway/test_keys_file.py`.

## Cost

A short key whose tenant has a run of 16 letters and digits is refused. A title such as `Production keys` is still a key, with a warning, since it cannot be told from `secret alice`. Nor is a UUID in the second place noticed.
