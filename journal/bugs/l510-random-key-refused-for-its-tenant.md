# L510: After the upgrade, a random key got a 401 because of its tenant's name

State: mended

## How it showed

An independent test of the fix of S305 upgraded a gateway of 0.5 whose short or grouped keys had a UUID for a tenant. It was never released.

## Cause

The rule for swapped pairs judged stored keys too, even those that are no words.

## Fix

A stored key is judged by its tenant only if it is made of words, and a passphrase is no name. The wider doubt only refuses a line of a file, which names it.

## Test

`test_a_stored_key_that_nobody_could_guess_works_whatever_its_tenant` in `tests/gateway/test_keys_file.py`.

## Cost

A stored key of a few words, such as `open-sesame`, is still refused if its tenant looks generated.
