# H710: Going back to 0.5 after a change of settings served nothing

State: mended

## How it showed

An independent test of the operator's tools found it. After an upgrade and `relay config set kv-disk-gb=2`, the gateway was restored from its earlier copy, and every machine went back to 0.5. The API never opened (P291).

## Cause

The workers' sealed roster named the new pool. Relay 0.5 has [H300](h300-gateway-without-the-spec.md): it takes up that pool, and cannot make its spec.

## Fix

A sealed roster has its catalog under a name that 0.5 does not read. In the old place it has only the live settings. So 0.5 serves the pools of its own disk, and still learns of later keys, removals and live settings.

## Test

The last of `tests/agent/test_lost_specs.py`. With the real 0.5, going back after a `config set` and a `model replace` served the copy's model, and so did a second upgrade.

## Cost

Going back undoes the changes of pools since the copy, as the manual says. It also hid pools from a gateway of 0.5 during an upgrade, which was [L870](l870-old-gateway-learns-no-pool.md).
