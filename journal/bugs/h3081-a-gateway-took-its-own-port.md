# H3081: With a `--node-port` from 24000 on, a gateway could take its own port and never serve

State: mended. Found by an independent test of power cuts and cut links.

## How it showed

About one start in 600 said "Address already in use" every 5 s, and neither served nor exited (P6).

## Cause

etcd's three loopback ports are drawn from 24000 to 31999. The gateway's own ports were held only by a name, which the draw did not look at, and their trial bind succeeded on a port that was drawn.

## Fix

`Listeners.reserve` takes that name for each port that it draws, and draws again if it is taken. `Ports.reserve` itself could not, since `relay up` reserves ports that its agents then claim.

## Test

`tests/agent/test_own_ports.py`.

## Cost

None.
