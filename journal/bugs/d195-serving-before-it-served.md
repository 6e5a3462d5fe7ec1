# D195: With no spare, a model was called serving before it was, and its command gave up

State: mended. A pool is `starting` for as long as it could be given up.

## How it showed

With machines for one ring, a replacement was held up after its machines had begun to move. After two minutes the command failed with `not confirmed (None)`, and the change went on. A large model's fetch would do the same.

A replacement that was cancelled said that it `was given up, since it is finishing its streams`.

## Cause

Such a pool takes its names first, so that requests wait for it, and a pool with names was called `serving`. The command is patient only with one that is `starting`.
A cancelled pool's next step was given as the reason for its end.

## Fix

The state follows `Catalog.unconfirmed`, and only a starting or a retiring pool tells its step.

## Test

`tests/agent/test_models.py` lists the pools in the middle of such a change, and cancels another.
