# H353: A front on a full disk served a replaced model, and held the command up

State: partly mended

## How it showed

An independent test of the core found it. `relay model replace` and `relay config set` still waited after 70 s.

## Cause

That of [H352](h352-full-disk-misses-orders.md). Besides, the old pool kept its name until files came for which there was no room.

## Fix

A front with no room for a model's tokenizer and template keeps them in `/dev/shm`. If it cannot write there either, it uses a spec that gives the same tokens, or answers 503 for that model.

## Test

`tests/agent/test_overflow.py`, and the last of `tests/agent/test_full_disks.py`.

## Cost

Those files' size in memory.

## Still open

A front that cannot write in `/dev/shm` either, as under `ulimit -f 0`, answers 503 for the new model. `tests/known_issues/test_full_disks.py` shows it.
