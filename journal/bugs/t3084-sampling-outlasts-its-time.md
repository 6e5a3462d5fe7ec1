# T3084: `relay distill --url` overruns its time on a slow ring, and trains for one step

State: open. Found by an independent test of trained models.

## How it showed

`--minutes 1` took 184 s with SmolLM2-135M, and gave a hit rate of 0.29, where retrieval has 0.42. Without `--url` it took 64 s, and gave 0.56.

## Cause

It begins `--streams` samples at once, and `Collection` looks at the time only between them. Training gets what is left, with no floor.

## Fix

Proposed: begin with a few streams, and add more while samples finish in time. Abandon those that are open when the time ends, and keep training's share in any case.

## Test

Expected to fail in `tests/known_issues/test_drafters.py`, with a fake clock.
