# H326: behind `deploy/haproxy.cfg`, a hang-up freed nothing

State: mended

## How it showed

An independent review ran the file with a real HAProxy. An SDK that timed out and asked twice more left three requests running, and 4,500 tokens were billed.

## Cause

HAProxy passes on a client's close before the response only with `option abortonclose`. No test ran the file.

## Fix

That option.

## Test

`tests/agent/test_proxies.py`, with the real nginx and HAProxy, which CI installs.

## Cost

None.
