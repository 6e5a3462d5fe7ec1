# D2: Small faults of the commands

State: partly mended. `--via` refuses an address with no port.

## How it showed

`token --via NAME` with no port made a bad token. Still open: `up --demo` with a self-signed certificate ends the cluster, `bench` ignores `SSL_CERT_FILE`, and Ctrl-C in `distill` prints tracebacks.

## Cause

The address was not checked. The demo and the benchmark trust only the system's authorities.

## Fix

`--via` is parsed before the token is made.

## Test

`tests/agent/test_last_words.py`. The benchmark's case is expected to fail, in `tests/known_issues/test_commands.py`.
