# H330: what systemd, the proxies, the SDKs and `fsync` do by default

State: mended

## How it showed

An independent review, by reading.

## Cause

- systemd stops a whole unit when one of its processes is killed for memory.
- HAProxy answered for itself once no front was healthy, so `/status`, `/admin` and `Retry-After` were out of reach.
- nginx took 60 s to pass a dead machine for `/admin/`.
- The SDKs repeat every 5xx, so a seeded `invalid_output` was run and billed three times.
- `write_whole` did not sync the parent of a folder that it had made, nor the folder of a file that already had the content.

## Fix

`OOMPolicy=continue`; a second backend that takes a 503 for alive; a timeout; [`x-should-retry`](h321-own-client-starved-or-retried.md); and both syncs.

Two items are limits of those programs. The free nginx checks nobody's health, so a paused front gets requests until `least_conn` sees them pile up. And systemd starts a removed machine again every 10 s, each time with the reason in its log.

## Test

`tests/agent/test_proxies.py`, `tests/agent/test_durable_files.py` and `tests/gateway/test_retrying.py`. `tests/docs/test_deploy.py` reads the unit, which has not been run under systemd.

## Cost

A sync of a folder where a file is unchanged.
