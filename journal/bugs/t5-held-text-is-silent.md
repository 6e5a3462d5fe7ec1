# T5: In Messages and Responses, text that was held back stopped the keep-alive

State: mended. A stream is pinged five seconds after its last byte.

## How it showed

While the output might still become a stop sequence, a live stream sent nothing for as long as that lasted.

## Cause

A ping was sent only after five seconds without a token, and those tokens released no event.

## Fix

The writer notes when it last sent a byte. Both the wait for tokens and the ping go by that.

## Test

`test_a_stream_whose_text_is_held_back_is_still_pinged`.

## Cost

None.

## Attempts to break it

The ping goes by bytes sent, so it also covers the text that now waits behind a tool call. No silent path was found by reading.
