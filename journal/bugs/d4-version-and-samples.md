# D4: An upgraded gateway called the others absent, and `relay distill` left its samples

State: mended.

## How it showed

Found by a tester of the operator's tools. A gateway that was upgraded first told the operator to start or `relay remove` healthy gateways of 0.3.0.
SIGTERM to `relay distill` left its samples' folder in `TMPDIR`.

## Cause

Gossip of 0.3.0 names no sender, so it counted as silence. The folder was removed only by Python's own unwinding, which SIGTERM skips.

## Fix

Gossip carries the protocol's version, and a gateway that is held up names those that answer with another. The samples' folder is removed by a
watchman, which outlives even SIGKILL.

## Test

`tests/agent/test_versions.py`, and `test_its_samples_go_with_it_however_it_is_ended` in `tests/speculation/test_distill.py`.

## Cost

`Gossip` has a new field, `protocol`.
