# H601: a gateway that was restored from before a model moved did not start

State: mended

## How it showed

An independent test of the operator's tools found it. It said that the new place had changed or gone.

## Cause

The restored record of the spec, with the old place, hid the roster's recipe with the new one.

## Fix

A record counts only while its files are there (`lost_specs.at_hand`).

## Test

`tests/agent/test_kept_files.py`: “a backup from before a move”.

## Cost

None.
