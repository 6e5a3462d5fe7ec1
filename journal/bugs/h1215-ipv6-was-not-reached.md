# H1215: Machines that have only IPv6 were not reached

State: mended

## How it showed

`--advertise` gave a name with only an IPv6 address, and joiners were refused.

## Cause

Ports were opened on IPv6 only if the advertised text had a colon. A machine looked for its own address only along IPv4's default route.

## Fix

The name is resolved. If it has an IPv6 address, ports take both kinds of caller. A machine with no IPv4 route finds its IPv6 address.

## Test

`tests/agent/test_ipv6.py`.

## Cost

One lookup of the advertised name at start-up.
