# H591: Relay's own client gave a stream up at a gateway of another edition

State: mended.

## How it showed

An independent test of the clients listed gateways of 0.5 and 0.6, and stopped the first. 7 of 16 streams ended with `fingerprint_mismatch`, though another gateway would have gone on. The client also raised for `n=None` and `resume=None`, a part of H592.

## Cause

It took every 400 as the whole cluster's word, but this one is about one gateway. Its check of those two fields did not take a null as absent.

## Fix

It turns to the next gateway, and raises once every one has given that error. A null counts as absent.

## Test

`test_a_stream_is_given_up_only_if_every_gateway_has_another_model`, in `tests/gateway/test_retrying.py`, and `test_a_null_counts_as_absent`, in `tests/gateway/test_client.py`.

## Cost

If the model was replaced and one listed gateway is down, the error comes only after `patience_s`.
