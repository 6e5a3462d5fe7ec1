# H373: a busy port moved the only gateway's registrar for good

State: mended

## How it showed

An independent test of the operator's tools started a spare on the gateway's host just before `serve` restarted. The other machine never found the gateway again.

## Cause

The gateway's worker found its port taken and took the next, which was the registrar's. The registrar moved in turn, and with one gateway nobody can tell the others where to.

## Fix

A gateway holds its three ports of last time before its worker looks for one. If the registrar's is taken, and other machines have no other gateway, the start is refused and names the port.

## Test

`test_a_busy_port_never_moves_the_only_gateways_registrar`.

## Cost

Such a gateway does not start until the port is free, or it is given another `--node-port`.
