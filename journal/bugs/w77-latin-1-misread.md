# W77: A body in Latin-1 was served without its accents

State: mended.

## How it showed

Found in review, before a release. `café` in Latin-1 reached the model as `caf` and U+FFFD. Only `X-Relay-Ignored` said so.

## Cause

A byte that is not UTF-8 was taken for half of a character that a client had cut. But JavaScript's and Python's clients send that half as an escape, in valid UTF-8.

## Fix

Such a body gets a 400 that names the encoding and the byte's place. An escaped half is still taken.

## Test

`test_a_body_in_another_encoding_is_refused_by_its_cause`, in `tests/gateway/test_histories.py`.

## Cost

A client that cuts by bytes and sends them raw is refused, as in 0.4.
