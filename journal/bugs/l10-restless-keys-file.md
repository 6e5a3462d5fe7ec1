# L10: No edit of the keys took effect while a script kept appending to the file

State: mended

## How it showed

Found by a tester of the operator's tools. A script added a key every 0.3 s. For as long as it ran, a deleted key worked and no new one did.

## Cause

The file was read only after half a second without a change, and each change began that wait again.

## Fix

After half a second of changes the file is read as it is. It may be one that a script is building again line by line, so this is done with care.
New keys count at once. A key that it lacks is refused on this gateway, but deleted only when the file rests, or after 5 s in which no lacking key
has come back. Until the file rests no key is revived, and Relay does not write to it.

## Test

`test_a_file_that_never_rests_is_still_followed` and `test_a_file_that_is_slowly_built_again_loses_no_key` in `tests/agent/test_keys_evidence.py`.

## Cost

While such a script runs, a deletion takes 5 s to reach other gateways. If one builds the file again for more than half a second, that gateway
refuses each key until its line is back.

## Since 0.5

Keys [change only by command](../api-keys.md), and the reader and writer of the file, with their tests, are gone. This can no longer happen.
