# L1500: After one removal by force, the last copies of some usage were removed with no warning

State: mended

## How it showed

Of five gateways, the three that held one's usage lost power. `relay remove` refused the first, which was then forced. It removed the other two without a word,
and `relay usage --strict` exited 0 with 4,119 of 5,223 tokens (P113).

## Cause

The check counted the gateways that were silent, and a removed one is not among them. But removing it makes no new copy.

## Fix

A forced removal that may lose usage notes in the roster which others were down (`lost_together`). When one of those is to be removed, the first still counts, unless that one has started again since.

Counting every removed gateway needs no note, but after any two removals each dead gateway would take `--force` for ever.

Since 0.8, [statements](../usage-statements.md) do this instead.

## Test

`tests/agent/test_removal_guard.py`.

## Cost

A field in the roster. A gateway that was only cut off keeps its note until it restarts, so its removal may ask for `--force` needlessly.
