# H1033: A stream that got a token every second ended `stalled`

State: mended

## How it showed

An independent test of the core kept the only worker away for longer than `--stall-s`, while a client was being sent tokens that its tenant's limit had held back.
After the last of those the stream ended `stalled`, though the ring was serving again (P29, P46).

## Cause

Its deadlines ran from the ring's last token, and not from its client's. The failure waited behind the held tokens.

## Fix

Each held token that is let through puts off both of a stream's deadlines, and so also the wait for a larger KV cache.

## Test

`test_a_slowed_stream_does_not_stall_while_its_client_is_getting_tokens`.

## Cost

None.
