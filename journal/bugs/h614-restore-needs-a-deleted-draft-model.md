# H614: a restore needed a draft model that had been deleted

State: mended

## How it showed

An independent test of the operator's tools found it. It took any flag that had changed since the backup.

## Cause

A lost file was forgiven only if the command was the last that this disk remembered.

## Fix

It is also forgiven if the command asks for just what the cluster serves.

## Test

`tests/agent/test_served.py`: “a restore needs no draft model”.

## Cost

None.
