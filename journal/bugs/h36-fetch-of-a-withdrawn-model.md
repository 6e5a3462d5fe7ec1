# H36: Correcting a change of model took the cluster down for ten minutes

State: mended

## How it showed

Found by a tester of the operator's tools. The operator served the wrong file, and then the right one. Joined gateways went on asking for the wrong one's pieces, and meanwhile outvoted the rest (P90).

## Cause

An agent fetched within its loop for news, so it heard of no later spec, and of no removal, until the fetch had given up.

## Fix

Fetching is a task of its own (`agent/pools/following.py`), which is given up once the news names another spec. A machine that is joining asks again as it fetches.

## Test

The first two of `tests/agent/test_model_changes.py`.

## Cost

None.
