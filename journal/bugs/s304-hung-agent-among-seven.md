# S304: Among seven gateways, one whose agent hung went on taking a revoked key

State: mended

## How it showed

An independent test of the operator's tools paused an agent, and cut the power of the next two gateways on its list. Four healthy agents were in reach.

## Cause

The fix of [S14](s14-hung-agent-keeps-a-key.md) asked only those two.

## Fix

While its own agent is silent, a core asks every other in turn, five a second, and waits for none. It does not stay with one that answers, since that one may be cut off too.

## Test

`tests/gateway/test_hung_agent.py`.

## Cost

Up to five calls a second from such a core, where there were two.
