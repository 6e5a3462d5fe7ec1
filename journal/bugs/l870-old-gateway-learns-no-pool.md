# L870: During an upgrade, a gateway of 0.5 learned no change of model from a worker

State: mended

## How it showed

A reading of the fix of [H710](h710-going-back-serves-nothing.md) found it, and the real 0.5 showed it. A model was replaced, and one of two gateways was upgraded and then lost. The other came back on an old disk, still on 0.5. Once the first was removed, it served the replaced model, though a worker knew better (P292).

## Cause

A copy that 0.6 sealed hid every pool from 0.5, even those chosen before the upgrade.

## Fix

The copy shows 0.5 the pools while some gateway has yet to be upgraded, and none has changed since the first was. The manual allows no change of model in that time. If one is made anyway, the pools are hidden again, so that going back still works.

## Test

The last two of `tests/agent/test_going_back.py`. The real 0.5 now takes the change, exactly as when nothing is upgraded.

## Cost

If no other gateway is left, that gateway then serves nothing, since 0.5 has [H300](h300-gateway-without-the-spec.md). So does a cluster that goes back from half an upgrade, to copies from before its last change on 0.5.
