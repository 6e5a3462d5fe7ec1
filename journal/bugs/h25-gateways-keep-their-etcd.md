# H25: Joined gateways never followed a change of `--etcd`

State: mended. Every gateway moves to the etcd that `relay serve` last chose, with its credentials, and without a restart.

## How it showed

Found by a tester of the operator's tools. After `serve` moved to another etcd all looked healthy, but nodes were spread over two, each with a
planner. Once `serve`'s machine and the old etcd were gone, no ring was mended.

## Cause

An agent read `--etcd` from the cluster spec once, as it started, and got `--etcd-tls-dir` only as it joined.

## Fix

The choice is in the roster, where the latest wins, and `agent/etcd/in_use.py` follows it, starting or stopping the bundled member. The cluster
spec would not do: workers read it, so it cannot hold a key, and a gateway adopts it only after fetching the model. `serve` opens no etcd until
it has had every gateway's word, and a gateway refuses calls to the old one from the moment that it hears of the new. One that is cut off from every
machine that knows goes on with the old, as with any other change.

## Test

`test_a_joined_gateway_follows_serve_to_the_operators_etcd_and_back` in `tests/agent/test_gateways.py`.

## Cost

The roster has a new field. It holds the key for the operator's etcd, so workers keep that too, sealed, as they do the API keys.
