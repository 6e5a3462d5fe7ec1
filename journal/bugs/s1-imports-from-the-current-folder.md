# S1: `relay serve .` ran Python files from the model's folder

State: mended. No process of Relay's has the current folder on its path.

## How it showed

A `uvloop.py` beside the weights ran in the gateway and the worker, which can read the cluster's keys.

## Cause

Children were started by `python -m relay` or `python -c`, which put the current folder first. So does `multiprocessing`, for `relay reference`
and `relay distill`. Numba also reads `.numba_config.yaml` from there, which can name the folder that it unpickles compiled code from.

## Fix

Every child starts as `processes.PYTHON`, which has `-P`. The command sets `PYTHONSAFEPATH` for the children of libraries, and `python -m relay`
takes the folder off its own path before it imports anything. Numba cannot be told to ignore its file, so a folder that has one is refused.

What Python runs before Relay's first line is beyond it: with `python -m relay`, a `relay.py` in that folder; or whatever the user's own
`PYTHONPATH` names. The `relay` command has no such gap.

## Test

The last two tests of `tests/agent/test_users_files.py`.

## Cost

None, but for that refusal.

## Attempts to break it

Every place that starts Python was read, the grammars' helpers and `relay join`'s second start among them. None has the current folder on its path.
