# W333: A strict call or answer broke its schema, and was a success

State: mended. The final check has the guide's formats and closed parameters.

## How it showed

Found by an independent test of the clients. A strict call with its arguments before its name, or at the end of an open thought, had `"last week"` for a date, or an undeclared `"force": true`. Guided answers had `http://localhost:port/api` for a `uri`, and a leap second at 10:59.

## Cause

The parser takes spellings that are not guided, and the check had neither rule. The patterns for `uri`, `time` and `email` were too wide.

## Fix

The check uses the guide's own table of formats, and its own rule for parameters (`front/tools/schemas.py`). The patterns follow their RFCs more closely. A `$schema` that is older than a keyword no longer switches that off, which [W66](w66-older-draft-checks-less.md) had left.

## Test

`test_a_strict_call_that_was_not_guided_is_checked_as_strictly`, in `tests/gateway/test_whole_values.py`. `tests/gateway/test_guide_and_check.py` holds both to an independent parser of each format but `duration`, which is wider on purpose.

## Cost

Some valid strings were refused too: see [W484](w484-valid-format-refused.md). The order of an unguided strict call's keys is still not checked: that would only fail calls that are valid.
