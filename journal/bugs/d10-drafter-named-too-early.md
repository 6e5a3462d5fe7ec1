# D10: Start-up named a drafter that was then dropped for memory

State: mended

## How it showed

`relay serve --draft-model` said "Drafter: the draft model", and `relay status` said "n-grams only".

## Cause

The line came from the check of the files, before any ring had been planned.

## Fix

The line now comes from the ring's own report, once it serves, as in `relay status`.

## Test

`tests/agent/test_start_up_lines.py`.

## Cost

None.
