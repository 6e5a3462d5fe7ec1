# L302: `relay remove` of a running gateway lost its last usage

State: mended.

## How it showed

An independent test of the accounts removed a gateway under load, and 38 of 373 requests were lost. The documents admitted it.

## Cause

Nothing that a removed gateway says is believed, and nothing was fetched before.

## Fix

The removal has that machine stop its front and core as Ctrl-C does, fetches its books, and only then shuts it out. If that fails, nothing is removed, and it serves again within 20 s. `--force` skips all this.

## Test

`test_a_gateway_that_is_removed_while_it_serves_first_gives_up_its_usage` in `tests/agent/test_keeping_usage.py`, and `test_what_a_gateway_serves_until_it_has_stopped_is_taken_over` in `tests/agent/test_copying_usage_logs.py`.

## Cost

Such a removal takes a second or two longer, and 15 s at worst. A gateway of 0.5, or one whose agent hangs, cannot be stopped, and may still lose its last two seconds.
