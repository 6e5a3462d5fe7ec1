# T568: On full cores, refusals came late

State: mended

## How it showed

[An audit](../audits/4da9a81c.md) on full cores saw a 429 after 11.08 s under `--max-queue-s 10`, and 15 requests of backlogged tenants that were refused late or served (P69, P71).

## Cause

A gateway's clock leaves out each of its own pauses of over 0.12 s, so that it takes no worker for dead. The queue ran on that clock, and so ran slow on a busy machine.
In virtual time, a pause of 0.25 s in each second shows the miss. The audit's run left no record of its pauses, so this is its likely cause, and not a proven one.

## Fix

The queue counts the gateway's pauses of up to half a second, in which the rings go on serving others. Longer ones still count for nothing ([T7](t7-pause-counted-as-queue.md)).

## Test

`test_refusals_come_in_time_from_a_gateway_that_keeps_pausing_for_a_moment`.

## Cost

A request that comes just after such a pause is charged for it, and may be refused up to half a second early.
