# F13: A nearly full ring can stay slow after speculation has stopped

State: open.

## How it showed

In virtual time, 128 streams of code with SmolLM2's 135M make 0.93 of off, at one of three speeds of machine. The others make 0.95 and 0.97. It is as old as `744b338`'s guards.

    python -m experiments.siblings.virtual TRACES code-135M:128 machine.row_s=0.00021,machine.fetch_s=0.0018,machine.pass_fixed=1.2,machine.pass_row=1.2

[One real run of three](../sibling-drafter.md#on-real-processes) made 0.93 too, with 32 chats and the 360M on a slow machine. It was not traced.

## Cause

The ledger stops speculation at a loss of 2%. But the ring then settles at 44 steps a second and a trip of 298 ms, where off has 40 and 277. We have not found why that pattern lasts.

## Test

`python -m tests.known_issues.benchmark` measures it, with synthetic drafts. Those keep the bound, barely, and `tests/known_issues/test_benchmark.py` fails if they miss it.
