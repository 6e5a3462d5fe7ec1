# T7: A pause counted as waiting behind others, and ended requests

State: mended. Only time in which both the ring and the gateway ran is counted.

## How it showed

Found by a tester of the core, before the code had been released. Under `--max-queue-s 10`, a stage was paused for 15 s. As it returned, four of twelve accepted requests ended with `full`.

## Cause

[T1](t1-queue-bound.md) counts the time since a ring's last report, and a ring that has stopped sends none. The same held for a pause of the gateway.

## Fix

At each heartbeat, the time of requests on a ring that has stalled is written off. So is everyone's, if the gateway has had no heartbeat for a second.

## Test

`test_a_pause_while_requests_are_waiting_is_no_wait_behind_others`, in `tests/simulator/test_queue_bound.py`.

## Cost

None.
