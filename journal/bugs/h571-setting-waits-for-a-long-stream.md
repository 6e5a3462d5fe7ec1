# H571: On a lone ring, one long stream made a change of setting fail new requests

State: mended

## How it showed

An independent test of the core found it. `relay config set kv-disk-gb=5 --yes` ran beside a stream of 2,200 tokens. That stream never paused, and a new request ended `unavailable` after 60 s.

## Cause

The names moved at once, and the workers then waited for the old pool's last stream, as they must for another model. But a pool with the same tokens can go on with those streams.

## Fix

If the new pool has the same tokens and a name of the old, machines are posted as soon as the names have moved, and a worker leaves within 5 s. Fronts already carried streams between such pools.

## Test

`test_a_setting_on_the_only_ring_pauses_a_long_stream_and_does_not_wait_for_it`.

## Cost

Open streams compute their KV cache again, and fail if the restart takes longer than `--stall-s`. A worker of 0.5 still waits.
