# W589: Relay's own client called every predicted token rejected

State: mended.

## How it showed

An independent test of the clients sent an exact prediction of 40 tokens. The client's last `usage` had 0 accepted and 40 rejected.

## Cause

Predicted tokens are counted after the last token. Until then each chunk's running `usage` called them all rejected, and the client left at the chunk with the `finish_reason`.

## Fix

A running `usage` has 0 for both counts. With a `prediction` and `include_usage`, the client gives its last chunk the stream's closing `usage`.

## Test

`test_predicted_tokens_are_counted_once_the_output_is_whole`, in `tests/gateway/test_client.py`.

## Cost

That last chunk waits until the gateway has recorded the usage.
