# D9: `vllm:num_requests_waiting` left out those that wait at the gateway

State: mended

## How it showed

It never passed 4 while 55 requests waited, so an autoscaler made for vLLM saw almost no queue.

## Cause

It was the ring's own count. The gateway's queue had another name, `relay:queued_requests`.

## Fix

The gateway's queue is shared out among the rings' series. A series of its own would be missed by a router that reads only one.

## Test

`test_the_waiting_gauge_sums_to_all_that_wait_whatever_the_rings` in `tests/gateway/test_monitoring.py`.

## Cost

Gateways no longer give the same figure. Their `max` leaves out all queues but the longest.
