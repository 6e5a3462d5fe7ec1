# H18: SIGTERM to every gateway's machine at once took ten minutes

State: mended. A machine waits to hand over its stage only while another can still plan.

## How it showed

While a cluster was being upgraded, both gateways' machines stayed at "Handing over" until their limit.

## Cause

Each stops its gateway, and then waits for another gateway to move its stage. It took the other's agent, which was waiting likewise, for a gateway.

## Fix

Gossip says whether the sender's gateway has drained.

## Test

`tests/agent/test_stopping.py`.

## Cost

`Gossip` has a new field, `can_plan`.
