# W193: `relay config set` began to serve files that had been edited

State: mended. The operator's files are checked before a setting makes a new pool of them.

## How it showed

A model's chat template was edited while it was served. `relay config set speculation=off`, which promises the same tokens, started a pool on the edited folder.

## Cause

The new spec took the old one's checksums and paths, and counted as checked.

## Fix

The command compares the files with the checksums, and refuses if they differ. That reads the model once.

## Test

`test_a_model_whose_files_have_gone_keeps_no_other_from_starting` in `tests/agent/test_models.py`.
