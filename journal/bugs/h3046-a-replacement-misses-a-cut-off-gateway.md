# H3046: A replacement fails the streams of a gateway that is cut off from the others

State: open. Found by an independent test of power cuts and cut links.

## How it showed

One of three gateways reached the workers, but not the other two. `relay model replace` exited 0, and all six of that gateway's streams ended `stalled`, though the link came back after 25 s (P90, P267).

## Cause

`Steps._retire` closes a pool after 5 s in which no gateway uses it. It counts only coordinators that are in etcd and gateways that answer, and does not ask the stages.

## Fix

Proposed: count the pool as busy while its first stage has sequences, or for a limited time while one of its gateways is silent and not removed.

## Test

Expected to fail in `tests/known_issues/test_gateways.py`.
