# W26: SIGTERM skipped the drain whenever the last news said "not serving"

State: mended. The agent always drains, and each node decides for itself when it may go.

## How it showed

Found by a tester of the operator's tools. SIGTERM to a gateway's machine, and 2 s later to a stage's, stalled the stream that was
being drained. SIGTERM to a gateway's machine while a stage restarted cut its streams.

## Cause

The agent guessed from the news whether its nodes had work. But the news says whether one gateway takes *new* requests. It
also killed a draining worker on one missed call to the gateways.

## Fix

The agent no longer guesses. A gateway goes when its replies are sent. A worker goes by `worker/departure.py`: when its stage has gone to
another; when it is idle, and its ring is marked or etcd is down; when no gateway has a link to it, which keeps
[H18](h18-stopping-every-gateway.md) mended; or when nothing has reached it for `--stall-s`.

## Test

`tests/agent/test_departure.py`, and `test_a_stage_that_is_told_to_stop_after_its_gateway_finishes_its_streams` in `tests/agent/test_stopping.py`.

## Cost

A machine of a cluster that is not serving used to stop at once. It now takes 2 s, or up to `--stall-s` if a broken ring had streams.
`Gossip` loses `can_plan`.

## Attempts to break it

A tester of the fix signalled every machine at once while requests were queued. The ring was marked as draining, began none of them, ran dry and left, so 14 of 16 ended
`stalled`. If only draining rings are up, requests that were already accepted now begin there. That is
`test_requests_that_are_queued_when_the_only_ring_begins_to_drain_are_served_there`, in `tests/simulator/test_queue_bound.py`.

The same tester cut off a draining stage for 35 s. It took the link that timed out for a gateway that had gone, and left after 25 s, so streams that would have waited
ended `stalled`. A worker now tells a gateway that hung up from one that fell silent. While any is silent, for up to `--stall-s`, it leaves neither for being idle nor for
being deserted. A gateway that stops hangs up, so stopping every machine is as quick as before. But a stage with no spare that is stopped just after a gateway
lost power waits out that minute. The test is `test_a_draining_stage_that_is_cut_off_waits_for_its_streams`, in `tests/agent/test_departure.py`.
