# W25: The agent ended its gateway by SIGKILL, so streams were cut without a word

State: mended. However the agent comes to end its gateway, open streams get `shutdown` and their committed prefix.

## How it showed

Found by a tester of the operator's tools. Ctrl-C on `relay serve`, a change of any setting, or the drain's ten minutes broke
every open stream's connection, with no error event.

## Cause

Each of these cancels the task that keeps the gateway, and cancelling killed the process.

## Fix

Cancelling now sends the gateway SIGINT, and kills it only after 8 s, which a second cancellation does not shorten. That also covers
a machine that is removed, SIGHUP, and `relay up`. A gateway that stops by itself, as when it is outvoted, ends its streams likewise.

A change of setting does not drain. Every worker restarts for it, perhaps with another model, so the old streams might never
finish, and meanwhile every gateway would refuse new ones.

## Test

`test_however_a_gateway_is_ended_its_streams_are_told_what_they_have` in `tests/agent/test_stopping.py`.

## Cost

Stopping takes a few tenths of a second longer, and up to 8 s if a client is slow to read.
