# H327: one of two models was down, and no alert fired

State: mended

## How it showed

An independent review, with a real Prometheus: 150 s of 503s for one model, and nothing was even pending.

## Cause

The rules and the dashboard dated from when there was one pool. `RelayNoRing` was quiet while any model had a ring, and the others took the maximum over every pool's ring 0.

## Fix

`RelayNoRing` looks at each model that takes requests, which the gauge `relay:pool_named` tells from one that is still starting. All else is grouped by pool too.

## Test

`tests/docs/test_alerts.py` has `promtool` evaluate the rules.

## Cost

One more series for each pool.
