# W3290: Without the gateway that was given it, an adapter's base was still served

State: a limit, and mended where the Hub can be asked. See [the limits](../limits.md#an-adapter-that-no-machine-can-see).

## How it showed

An independent test of [W3013](w3013-a-stored-adapter-was-served-as-its-base.md)'s fix gave 0.6 a Hub id with an adapter, on three gateways. It stopped them, started two of them with 0.8, and removed the third.
Both answered with the base's tokens. While the third was only late they answered nothing, since a gateway that starts waits for every other.

## Cause

Only the gateway that was given a model checked it.

## Fix

The roster's recipe has the model's place in that gateway's cache, which names its repository and commit. Any gateway now asks the Hub for that commit's files, if no gateway has yet judged the model.
Its verdict has the lowest stamp, and the gateway that has the files notes its own even when they pass. So a folder that was given on purpose without its adapter is still served.
A silent Hub is asked again every 30 s, and is not held against a copy.

## Test

`test_a_gateway_with_only_a_copy_asks_the_hub` in `tests/agent/test_vetting.py`, and the one after it.

## Cost

One more note in the roster for each model from the Hub. Until there is one, each gateway's start may wait 10 s for a silent Hub.
