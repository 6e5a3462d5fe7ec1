# H22: A machine could not restart on a full disk

State: mended

## How it showed

Found by a tester of the operator's tools. A worker or a gateway that was started again with a full state disk ended in a traceback,
though its certificate, model and roster were all there.

## Cause

Every start wrote new certificates, the gateways' addresses and a new entry in the roster, and `serve` a new stamp for its settings. Any failure was fatal.

## Fix

A write that only refreshes what is on the disk may fail: certificates that are still valid for this host, addresses, the last port, the gateway's
own entry, and a record of the model that differs only in its stamp. A renewal that fails no longer keeps the agent from asking for news.
A start that does need room ends with one line that says so.

## Test

`tests/agent/test_full_disks.py` restarts a worker and `serve`, neither of which may write a byte, and compares tokens after each.

## Cost

None. etcd itself needs room to start, so such a gateway has no vote until there is some. If most gateways are full, no ring is formed or mended. That is [H549](h549-gateways-restart-on-full-disks.md).
