# L300: A front dropped its counts

State: mended.

## How it showed

An independent test of the accounts cut the only gateway's power for 40 s, and 13 of 14 replies that a living front had delivered were never billed. Ctrl-C lost 101,159 of 126,493 tokens, and a core's loss after a revocation lost all of that key's open replies.

## Cause

A report was a question like any other, which is given up after 15 s. Nobody awaited the last ones at an exit, and the core left after a second. A new core looked the key up again.

## Fix

The front's `Outbox` keeps each report until a core says that a disk has it. A whole reply is reported before its error is written. After Ctrl-C a core waits for its own front, for up to 7 s. A report carries its stream's grant. A front that must exit with usage says how much, and its machine exits with 1.

## Test

`tests/gateway/test_outbox.py`, and `test_a_front_keeps_its_counts_for_longer_than_it_waits_for_a_core` in `tests/agent/test_keeping_usage.py`.

## Cost

A front that has no core waits up to 6.5 s after Ctrl-C, and 30 s after a drain. It has no disk, so if it is killed, what it holds is lost.
