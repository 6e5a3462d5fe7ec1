# L3003: Usage was confirmed before it was synced

State: mended

## How it showed

An independent test with real power cuts got 772 whole replies through a front that never failed. After two cuts of the gateway, `relay usage --strict` exited 0 with 739 (P201, P410).

## Cause

A coordinator answered a report once SQLite had written it, and synced up to 0.2 s later. The front had forgotten the request by then. A gateway that was asked which versions it had made the same mistake: it synced only if the question brought pages.

## Fix

A version is saved only once a sync that began after its write has ended. Syncs follow each other with no pause, so reports that come during one share the next. A disk that cannot sync now counts as failing, so another gateway's will do. A gateway syncs before it tells any version.

The front could have kept each line until a second answer, and let the reply go at the first. That keeps the sync out of a reply's time, but a gateway's own front loses power with it, so finished replies would still be lost.

## Test

Three in `tests/agent/test_power_cuts.py`: of a coordinator, of a gateway's answer, and of real machines.

## Cost

The end of a reply waits for one sync, or two: on our test machine's disk one took 0.9 ms, and 7 ms at the 99th percentile of 200. On a lone gateway with a stalled disk it waits up to 3 s, as it did when writes stalled. A request's record is still not confirmed, so a cut just after the reply can [leave it `unfinished`](../limits.md#a-records-ending-in-a-power-cut).
