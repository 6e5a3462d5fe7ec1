# H352: Nodes on a full disk learned of no new gateway or setting

State: mended

## How it showed

An independent test of the core found it. A front's disk filled, two gateways joined, and the first was lost. Its streams failed. The journal had admitted that such a machine also keeps its old settings.

## Cause

Orders and gateways' addresses reached nodes only as files.

## Fix

What an agent cannot write, it leaves in a socket that is its nodes' standard input (`unsaved.py`). Shared memory would not do, since a limit on files' size binds that too.

## Test

The last of `tests/agent/test_full_disks.py`.

## Cost

One more system call each time that a node looks at such a file. Orders of over 200 kB still need room.
