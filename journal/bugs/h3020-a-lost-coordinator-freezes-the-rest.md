# H3020: One coordinator's crash or short pause froze every stream at every gateway

State: mended.

## How it showed

An independent test at the limits found it in 0.7. Three gateways carried 4,500 streams, and one coordinator was killed. No stream had a token or an error for the three minutes that were watched.
A pause of 1.5 s did the same to two gateways with 5,000 queued prompts.

## Cause

A front gave all of a coordinator's streams to the next at once. Admitting them silenced that one, so every front moved all its streams again. Each admission added up all the open inquiries.
A stream that was always with some coordinator never counted as stalled.

## Fix

[Streams move as fast as they are taken](../moving-streams.md), also between cells, and one that only moves for `--stall-s` ends with its prefix. The inquiries keep a running total.

## Test

`tests/gateway/test_moves.py`.

## Cost

One more message for each move, and one more field in `Start` and in `Standing`. Beyond 256 streams of one front process, each further 256 wait a round trip, and at least 0.1 s.
