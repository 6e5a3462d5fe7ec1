# W3006: A total was called whole while a front held counts

State: mended

## How it showed

An independent test cut a front off while it streamed, and `relay usage --strict` exited 0 with 2,439 of 2,680 tokens. In another, a gateway restarted on a full disk, and plain `relay usage` exited 0 with 20 of 170 requests (P411).

## Cause

Totals asked only gateways. A front keeps every count until it is saved, so in both cases one knew, and was not asked. Nor had a gateway that was down any say in a front's removal.

## Fix

Each process of a front keeps telling its agent how old its oldest unsaved report is. A total waits until every front has said that it has saved all that it had when the total was asked for, and names any that has not within 10 s. See [statements](../usage-statements.md).

## Test

`test_a_total_is_short_while_a_front_holds_counts_and_says_so_even_without_strict` and `test_a_front_that_hung_before_its_coordinator_started_again_is_not_taken_for_gone` in `tests/agent/test_keeping_usage.py`. For the gateway that is down, `tests/agent/test_removal_guard.py`.

## Cost

A total takes half a second to a second longer, and 10 s while a front is silent. A front that is dead needs `--force`, and until then `--strict` fails.
