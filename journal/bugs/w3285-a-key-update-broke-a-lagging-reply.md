# W3285: A client's TLS key updates broke a reply that lagged

State: mended. It came with [the outlet](../what-has-been-sent.md), and was never released.

## How it showed

An independent test of the outlet read four replies slowly with `openssl s_client`, and asked for new keys every 40 kB. All four ended in `bad record mac`, and were billed in full.

## Cause

Reading can make a record too: OpenSSL answers one key update as it reads the next. The transport sent that record itself, ahead of those that waited in the outlet.

## Fix

What a read leaves to be sent goes to the outlet, before the transport can see it.

## Test

`test_a_key_update_waits_its_turn_behind_what_is_unsent` in `tests/gateway/test_outlet.py`.

## Cost

One more call in Python for each read under TLS. It was not measured.
