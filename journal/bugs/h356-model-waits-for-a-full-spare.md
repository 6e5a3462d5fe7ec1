# H356: A model that had lost its only machine waited for a spare with a full disk

State: mended

## How it showed

An independent test of the core found it. Its stream ended `stalled`, beside a sound spare.

## Cause

A posted machine that had yet to leave its last pool was counted on for five minutes.

## Fix

A model with no ring counts on it for 15 s, and then takes another.

## Test

`test_and_a_second_spare_if_the_first_cannot_come`.

## Cost

If a draft model takes longer than that to fetch, more spares move than are needed.
