# H12: Chats stalled long after the ring was mended, a probe was barred, and streams ended while a replacement loaded

State: mended. These were five mistakes in how lost streams are placed and blamed.

## How it showed

After a small fault, chats waited 35 to 80 s behind one prompt. One lost city brought streams back one by one. A monitor's request of four tokens got `harmful`
after unrelated failures. Streams ended `stalled` while a sound replacement was loading.

## Cause

A prompt that was half read came back in the chats' window. Lost streams waited for the ring with their pages though their own was idle. Suspects went in their old order,
long prompts included. Twins that lost the same city counted as two failures. Only eight more tokens cleared a case. The stall's clock ignored loading.

## Fix

A prompt returns in its own lane, and a chat goes home if that is free. Short suspects go first. A ring that has not answered since a stream last met a failure
adds none to it. A request that completes leaves no case. Loading is no stall while all of the ring's workers are there, up to [H1's deadline](h1-large-request-starves.md).

## Test

The first four of `tests/simulator/test_after_a_fault.py`.

## Cost

A stream may wait up to that deadline, and not `--stall-s`, for a replacement that never finishes loading. That is [H548](h548-replacement-never-loads.md).

## Attempts to break it

It held with replacements that took 20 s to load and were themselves killed or drained: every stream ended with the exact tokens.
