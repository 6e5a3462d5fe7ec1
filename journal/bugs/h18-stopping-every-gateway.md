# H18: SIGTERM to every gateway's machine at once took ten minutes

State: mended. A machine waits to hand over its stage only while another can still plan.

## How it showed

While a cluster was being upgraded, both gateways' machines stayed at "Handing over" until their limit.

## Cause

Each stops its gateway, and then waits for another gateway to move its stage. It took the other's agent, which was waiting likewise, for a gateway.

## Fix

Gossip said whether the sender's gateway had drained. Since [W26](w26-no-drain-when-not-serving.md) the worker sees for itself that no gateway has a link to it.

## Test

`tests/agent/test_stopping.py`.

## Cost

The last machine waits 2 s.
