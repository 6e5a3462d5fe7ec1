# W367: `relay model replace` by a Hub id with no revision took the newest commit

State: mended

## How it showed

An independent test of the clients found it. A replacement that was meant to change only `--max-model-len` changed the weights.

## Cause

Only `relay serve` passed on the commit that was served.

## Fix

Both take it from the pool's recipe.

## Test

`tests/agent/test_hub_commit.py`.

## Cost

An update needs `@main`.
