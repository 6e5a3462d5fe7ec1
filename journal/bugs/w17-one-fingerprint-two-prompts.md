# W17: A stream could be resumed across the upgrade, and join wrongly

State: mended. This version has another `system_fingerprint`.

## How it showed

Found by a tester of the clients, and by one of the operator's tools. 0.3.0 and this version had one fingerprint, but made other prompts from a message
with `<think>` or `<start_of_image>` in it. A `resume` of the old stream got a 200, and tokens that neither version would write.

## Cause

[S3](s3-forged-turns.md) and [W9](w9-strict-calls.md) changed how requests become jobs, and nothing made us raise `PROMPTING_VERSION`.

## Fix

It is 2. A test holds a digest of prompts and grammars, under a dozen templates, to that number.

## Test

`tests/gateway/test_prompting_version.py`.

## Cost

No stream of 0.3.0 that names its fingerprint can be resumed on this version, even one that would have joined.
