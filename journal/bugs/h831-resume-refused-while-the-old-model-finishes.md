# H831: A resume was refused while its model was still finishing its streams

State: mended

## How it showed

An independent test of the operator's tools found it. 38 s into a replacement on the only ring, the old model was still streaming, and a resume with its fingerprint got a 400 (P167).

## Cause

After 30 s its machines were posted away, and waited for the last streams themselves. A ring that is draining takes no stream.

## Fix

While the old ring works on a stream and gets no new ones, its machines stay, for up to ten minutes.

## Test

`test_the_only_ring_stays_whole_while_it_has_a_stream_to_compute`.

## Cost

A very long stream can hold such a change up for twenty minutes, and not ten. After the first ten, a resume is still refused.
