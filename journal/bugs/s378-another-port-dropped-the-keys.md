# S378: `relay serve` with another `--port` served anyone

State: mended

## How it showed

An independent test of the operator's tools stopped a cluster that had keys, and started it with another `--port` and the default state folder. Requests with no key, or a revoked one, got 200.

## Cause

The default folder is named for the port, so that clusters can share a host. Another port so founded a new cluster, which on loopback demands no key.

## Fix

With no `--state-dir`, `serve` founds no cluster while one with keys lies stopped among the default folders. It gives the flag for either meaning. Taking the stopped cluster's folder was rejected: one who meant a second cluster would replace the first one's model.

## Test

`test_another_port_founds_no_open_cluster_in_place_of_one_with_keys`.

## Cost

A second cluster needs `--state-dir` at its first start, if the first has keys and is stopped. A port that already has a cluster of its own still gives that one, and so does a new port beside a running cluster give a new one.
