# H17: On Debian's Python, a removed machine ended in a traceback

State: mended. Nothing is raised inside `except*`.

## How it showed

Under Python 3.11.2, `relay remove` ended the machine with a page of traceback in place of one line.

## Cause

Before 3.11.4, whatever an `except*` clause raises is wrapped in a group again.

## Fix

The agent splits the group in a plain `except`. H17's third case was a joiner that looped on an option that it did not know. From this version on,
[L3](l3-names-lead-out.md)'s check of a spec's options refuses it in one line. Older joiners cannot be changed.

## Test

`tests/agent/test_exit_messages.py`, which reads the source, since the tests may not have such a Python.

## Cost

None.
