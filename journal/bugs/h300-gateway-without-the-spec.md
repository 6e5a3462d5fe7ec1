# H300: A gateway that had missed a change served nothing if no other was left

State: mended

## How it showed

An independent test of the operator's tools found it. The only gateway was restored from before one `relay config set`. Its API stayed closed, and it refused the commands that could have helped.

## Cause

The workers' sealed roster named the new pool, but only gateways had its spec, and every command needed that.

## Fix

The roster has each spec's recipe: its options, and where its files were given. A gateway makes the spec again from files that it holds, or from those places, and checks them by the spec's id. `relay model add` and `replace` need only the recipe.

If a template, tokenizer or config has been edited since, the gateway asks its workers, which hand back the spec and those files. The spec's id, of 64 bits, vouches for them. The gateway works out again what the id does not cover: the tensors' digests and the drafter's name. An only gateway waits 30 s for that before it refuses to start.

## Test

Two in `tests/agent/test_kept_files.py`, `tests/agent/test_lost_specs.py` and `tests/agent/test_backups.py`. The random histories of `tests/agent/test_operations.py` restore any gateway after any edit.

## Cost

The roster grows by a line for each change.
