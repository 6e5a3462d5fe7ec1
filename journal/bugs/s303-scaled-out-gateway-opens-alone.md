# S303: After scaling out, a gateway on an old disk opened alone and took a revoked key

State: mended

## How it showed

An independent test of the operator's tools found it. With `--stages 1` and `relay config set stages=2`, it opened before its worker was back, and a revoked admin key made a new one.

## Cause

That of [H303](h303-api-closed-after-scaling-in.md).

## Fix

The same. A gateway that joined, and is now the only one, follows that rule too.

## Test

`tests/agent/test_company.py`.

## Cost

None.
