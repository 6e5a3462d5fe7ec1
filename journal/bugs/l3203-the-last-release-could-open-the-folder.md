# L3203: 0.7 could open a state folder that 0.8 had used

State: mended. Found by an independent test of the operator's tools.

## How it showed

0.7 started on such a folder, and served. It would have dropped whatever it did not know from the files that it rewrote.

## Cause

The folder's format had not been raised, and nothing wrote it into the folder's mark.

## Fix

The format is 2, and is written before any migration runs. So the first start of 0.8 needs room for one small file, and says so if there is none.

## Test

`test_a_folder_that_has_been_opened_states_a_format_that_07_refuses`.
