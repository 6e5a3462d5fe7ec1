# T562: On a ring that was full of streams, a weight under 1 counted as 1

State: mended

## How it showed

The documents admitted it, against P114. In virtual time, weights of 0.04 and 0.01 got tokens at 1.9 to 1.

## Cause

A tenant may take as many of a ring's places as are left, times its weight. A small weight was raised to 1, or its tenant could not have used an idle ring.

## Fix

Any tenant may fill the first half of the places, which is all that a lone tenant of weight 1 gets. Beyond that its true weight counts.

## Test

`test_tenants_that_fill_a_ring_with_streams_get_tokens_in_proportion_to_their_weights`.

## Cost

None for weights of 1 or more.
