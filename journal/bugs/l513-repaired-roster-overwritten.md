# L513: A running gateway overwrote a roster that had been repaired and put back

State: mended

## How it showed

An independent test of the fix of L372 followed `docs/keys.md`, and lost the only copy. It was never released.

## Cause

The gateway wrote its own roster over any file that differed, unread.

## Fix

It merges the file first, as it does those of keys.

## Test

`tests/agent/test_flipped_bits.py`.

## Cost

None.
