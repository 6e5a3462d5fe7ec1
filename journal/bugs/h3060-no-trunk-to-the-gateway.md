# H3060: Workers behind NAT can be lost to a gateway for good

State: open. Found by an independent test of paths, NAT and rings that shrink.

## How it showed

Six workers behind one NAT were never reached again after their gateway restarted. With five, the gap was 7 s. With four gateways, one never heard a worker behind NAT, and in two runs of four no ring formed (P482, P485).

## Cause

`Trunks._keep` stops at six forwarders, and gateways come last. Six workers that can dial each other so keep no trunk to the gateway, which cannot dial them. A worker also keeps to three gateways, and gateways have no trunks to each other.

## Fix

Proposed: keep a trunk to every gateway that was met, beside the six, and let gateways keep trunks to each other.

## Test

Expected to fail in `tests/known_issues/test_paths.py`, for the six workers. The fourth gateway has no test.
