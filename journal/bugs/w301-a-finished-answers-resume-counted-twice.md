# W301: The resume of an answer that the gateway had finished counted twice

State: mended.

## How it showed

An independent test of the accounts resumed behind a proxy that read on, and after an ending that it had not read. It was told one request and 300 tokens, and billed two and 600.

## Cause

A finished request left nothing but its part of a sum.

## Fix

It leaves its lines too, marked as summed. A resume that follows one adds only what goes beyond it. That is allowed once for each choice.

## Test

`test_an_answer_that_the_gateway_finished_counts_once_with_its_resume` and `test_a_finished_answer_is_sent_again_for_nothing_only_once` in `tests/gateway/test_billing.py`.

## Cost

Every gateway keeps the latest 200,000 finished choices, in about 100 MB. A resume of an older one counts again.
