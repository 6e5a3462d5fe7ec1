# H322: an idle cluster refused a request whose choices waited behind each other

State: mended

## How it showed

Two independent tests got a 429 with no other client: for `n: 4` under a KV cache that held three, and for a list of 32 prompts.

## Cause

Each choice had its own wait under `--max-queue-s`. And none was read until all had begun, so those that had met a stop ran on, and kept the pages that the last needed.

## Fix

Once one choice has begun, the core accepts them all, and the bound no longer applies. So the front reads them at once, and frees each as it ends. A front keeps a request's choices on one core of a cell.

## Test

"once one choice has begun…" in `tests/placement/test_placer.py`, and the last of `tests/gateway/test_cell_table.py`.

## Cost

In a flood, a later choice may wait behind others for longer than the bound.
