# H2300: A second Ctrl-C left `relay up` hanging, with its workers alive

State: mended. It was in no release.

## How it showed

Two SIGINTs, 50 ms apart. `relay up` printed tracebacks, and was still running 20 s later.

## Cause

The second signal raised `SystemExit` while the gateways had their grace, so the group of processes was never closed. The emulator's loop waited for that on a thread of its own, and Python waits for such threads as it exits.

## Fix

A second signal ends only the grace. The loop polls, so that no other way out can hang either. The same two signals now end it in 0.6 s, with status 0.

## Test

`tests/testbed/test_supervisor.py`.
