# H802: a spare on a full disk crashed over and over

State: mended

## How it showed

An independent test of the core restarted a stage's machine on a full disk, after a spare had taken over. Its worker crashed six times in 45 s. When its old stage was free again, a stream waited 10.7 s, and not 0.9.

## Cause

A spare preloads some stage's layers, and any load that failed ended the process.

## Fix

A spare says why it cannot preload, stays up, and tries again every 30 s. Meanwhile it counts as loading, so a ready spare is preferred. A stage that cannot load still exits.

## Test

`tests/ring/test_failed_loads.py`.

## Cost

None.
