# H3061: No link opens through a third node for a worker that restarts, or past a small MTU

State: open. Found by an independent test of paths, NAT and rings that shrink.

## How it showed

A worker that restarted while it was cut from the only gateway was never heard again, though it reached two other workers. On a path that silently dropped packets of over 1,420 bytes, a restart cost 19 s, and the ring lacked a sound machine for 54 s of 75 (P482, P101).

## Cause

A worker dials coordinators with no name, so it never calls them through a trunk, and a new life knows of no forwarder. `PathDialer._call` takes a TLS handshake that does not end for a busy peer, and makes no call during one.

## Fix

Proposed: keep the list of workers and the coordinators' names across restarts, and let a registration be a call. Call once a handshake has timed out, and lower `TCP_MAXSEG` on links.

## Test

Expected to fail in `tests/known_issues/test_paths.py`, for both.
