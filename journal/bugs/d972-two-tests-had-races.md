# D972: Two tests had races

State: mended

## How it showed

Each failed once in CI, on code that had passed.

## Cause

The random histories give a `config set` and a `model replace` at once, and each first works in a thread. The setting's thread nearly always ends first. If it does not, the setting is rightly refused, since a change is under way, and the test took that for a fault.

A test of cut prompts restarts a machine with more memory, and read the context just after the first 200 from `/health`. The log has two plans, 0.1 s apart. So the ring seems to have come back at its old size, and to have been resizing when it was asked.

## Fix

The histories run that work in turn, so a seed fixes the order and both orders occur. They allow that one refusal, and still check that it changed nothing.
The other test waits until `/health` gives the larger context.

## Test

`test_every_gateway_serves_the_last_confirmed_state`, and those of `tests/agent/test_shrunken_cache.py`.

## Cost

None.
