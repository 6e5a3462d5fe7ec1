# H310: a core's loss failed streams that a front carried

State: mended

## How it showed

Three independent tests. 16 of 44 queued streams ended `stalled` after their gateway's loss. A chat that filled its context ended `cache_too_small`. A stream whose key had been rotated ended `invalid_api_key`.

## Cause

The next core took a carried stream for a new request or for a client's `resume`. It checked the key again, refused it for its tenant's backlog, and counted `--max-queue-s` afresh.
It also refused one while a replacement was loading, so that wait counted as a stall.

## Fix

The core that admits a stream seals a *grant*, which names its tenant, key, request and job (`gateway/protocol/grants.py`). The front shows that to the next core, with the stream's room, age and time in the queue.
That core accepts it at once. A front's bare word that a stream is carried now counts for nothing, which had let it pass any limit.

## Test

`tests/simulator/test_carried_streams.py` and `tests/gateway/test_grants.py`.

## Cost

A hash of each job at its core, and a message for each queued stream 16 times in `--max-queue-s`.
A front that is taken over could run an admitted job again, even after its key was revoked. So a revoked key's stream is no longer carried ([S386](s386-a-grant-can-be-used-again.md)).
Fronts and cores of different editions exchange only greetings, so there is no code for protocol 10's `Start`.
