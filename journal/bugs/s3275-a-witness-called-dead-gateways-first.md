# S3275: A restored gateway took a revoked key while a worker that knew was calling dead gateways

State: mended. Found by an independent test of the fix of [S3042](s3042-a-witness-spoke-too-late.md).

## How it showed

The roster named 1,500 workers that were gone and had not been removed, and one spare ran. Five gateways were lost, and the first was restored from a backup that was older than the other four.
It opened after 48 s, and served a revoked key until the spare called.

## Cause

The spare paused for up to 30 s after each call, and called the five in turn. So a gateway's turn came every two minutes or so, and it waits 40 s.

## Fix

The pause is now between two calls to the same gateway.

## Cost

Gateways that restart together each get up to 50 calls a second, as a lone one did. They shared those before.

Workers that are gone still count towards the pause until they are removed. With these 1,500, a gateway that restarts alone waits up to 30 s for the spare.

## Test

`test_a_witness_calls_every_gateway_within_its_longest_pause`.
