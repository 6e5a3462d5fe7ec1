# W300: Any text could be read for nothing as a `resume`

State: mended.

## How it showed

An independent test of the accounts sent 30 texts as `resume.token_ids` under one short prompt. It was told 46,230 tokens, and billed 1,541.

## Cause

A resume joined any line of its prompt and seed, whatever its tokens were.

## Fix

Lines carry hashes of their output's prefixes, and a resume joins only an attempt that had its tokens: see [the design](../usage.md#resume).

## Test

`test_texts_that_are_sent_as_resumes_are_each_billed` and `test_any_history_is_billed_what_its_clients_were_told` in `tests/gateway/test_billing.py`.

## Cost

About 100 bytes in each line, and a hash of each open stream's output twice a second.
