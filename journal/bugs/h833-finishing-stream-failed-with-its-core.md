# H833: A stream that was finishing on a replaced model failed with its core

State: mended

## How it showed

An independent test of the operator's tools found it. During a replacement on the only ring, the old model was still finishing a long stream. Its core was lost, and the stream ended with an error, though its front and its ring were sound (P110).

## Cause

That of [H831](h831-resume-refused-while-the-old-model-finishes.md): after 30 s the old ring was draining, so it would not take the stream from another core.

## Fix

That of H831.

## Test

`test_the_only_ring_stays_whole_while_it_has_a_stream_to_compute`.

## Cost

That of H831.
