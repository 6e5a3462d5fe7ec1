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
- The accounts took a second `fsync`, after a failed one, for success.
- One stale read from etcd was taken for lost history, so a node's view went back.
- The manual did not say what an etcd of one's own needs.

## Fix

`OOMPolicy=continue`; a second backend that takes a 503 for alive; a timeout; [`x-should-retry`](h321-own-client-starved-or-retried.md); both syncs; a checkpoint after a failed sync; a second read before an earlier revision is believed; and a sentence in the manual.

That nginx went on using a paused front is [H736](h736-nginx-and-a-paused-front.md). That systemd starts a removed machine every 10 s is no fault of Relay's: it is what `Restart=on-failure` asks for, and each start is refused, with the reason in its log.

## Test

`tests/agent/test_proxies.py`, `tests/control/test_stale_reads.py`, `tests/agent/test_durable_files.py` and `tests/gateway/test_retrying.py`. `tests/docs/test_deploy.py` reads the unit, which has not been run under systemd.

## Cost

A sync of a folder where a file is unchanged.
