# H204: Without keys, each new `user` took room on every gateway for ever

State: mended

## How it showed

18,000 requests, each with its own `user` of 256 characters, added 34 MB in 45 s. Their records are bounded, but their sums were not.

## Cause

A book has a sum for each tenant and day, and without keys a client names its tenant.

## Fix

A core keeps 20,000 such names apart in a day, and counts the rest as `(other users)`. Tenants with keys or settings are never among those. The true name goes into the digest, so a line that two cores file differently counts once.

## Test

`test_endless_names_without_keys_take_bounded_room_and_each_request_counts_once`.

## Cost

To bill more users than that, give them keys.
