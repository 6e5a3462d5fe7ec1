# H3045: An agent that could not restart one child ended the others

State: mended. Found by an independent review of assumptions and guards.

## How it showed

A spare was killed while its agent was out of descriptors for 3 s. The agent ended its sound front and coordinator, and every stream there ended with `shutdown` (P10).

## Cause

The `OSError` of the start left `Child.keep`, and cancelled the task group that has all three children. The same shortage ended the member of etcd, whose agent listed its folder at every tick.

## Fix

`Child.keep` reports such a start as a failure, and tries again with its usual pauses. The agent looks at etcd's folder only while no member runs, which is the only time that it matters.

## Test

`tests/agent/test_child.py`.

## Cost

None.
