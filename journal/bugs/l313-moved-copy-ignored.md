# L313: `relay model replace` by a moved copy recorded nothing

State: mended

## How it showed

An independent test of changes to a running cluster found it. It exited 0. Once the old place was deleted, a core's restart stopped all service.

## Cause

The spec had the same id, so the command returned before it saved the new paths.

## Fix

Every model command ends in one function, which saves the files' places and confirms them, whether or not the pool is new.

## Test

`test_a_model_is_moved_by_replacing_it_with_its_copy`.

## Cost

None.
