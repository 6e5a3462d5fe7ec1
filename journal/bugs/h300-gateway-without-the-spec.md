# H300: A gateway that had missed a change served nothing if no other was left

State: partly mended

## How it showed

An independent test of the operator's tools found it. The only gateway was restored from before one `relay config set`. Its API stayed closed, and it refused the commands that could have helped.

## Cause

The workers' sealed roster named the new pool, but only gateways had its spec, and every command needed that.

## Fix

The roster has each spec's recipe: its options, and where its files were given. A gateway makes the spec again from files that it holds, or from those places, and checks them by the spec's id. `relay model add` and `replace` need only the recipe.

## Test

Two in `tests/agent/test_kept_files.py`, and `tests/agent/test_backups.py`.

## Cost

The roster grows by a line for each change.

## Still open

If every gateway is restored from before a model was chosen, and its template has since been edited, the model must be chosen again with `relay model replace`. The recipe has only the template's place, and no gateway can ask a worker for its copy. No fix has been tried. `tests/known_issues/test_changes.py` shows it.
