# S461: an emptied `operator-secret` gave an operator's key that anyone could work out

State: mended

## How it showed

An independent test of the operator's tools found it by reading.

## Cause

The key that lets `relay status` in on a gateway's machine is derived from that file and the port, whatever the file holds.

## Fix

A file that is cut short or zeroed is written anew.

## Test

`test_a_damaged_secret_gives_no_key_that_others_could_work_out`.

## Cost

None.
