# F160: The floor held back streams that ran at 1.7 times off

State: mended. No trip counts as having spent less time on the wire than the quickest did.

## How it showed

Eight chats of SmolLM2-1.7B on a Zen 3 made 7.0 tokens a second, and the slowest 6.9, where off makes about 4. The floor's charge was at its limit in nearly every step. Found at `9c12f060`, by tracing real processes.

## Cause

The floor takes a trip's time on the wire to be the trip less what the stages held it for. When a stage merges batches, the trip is the last one's and the wait is the first one's, so that is too little.
A new ring's first verdict follows a prompt, which slow stages get in several batches. It gave 90 ms where the truth was 160, and the estimate is made to rise slowly: it stood at 150 ms after 18 s.
Meanwhile off seemed faster than speculation. In virtual time equal stages merge little, so it did not show there.

## Fix

The quickest trip so far, which is usually an empty batch's, is a lower bound on every later sample.

## Test

`tests/ring/test_draft_delay.py`. The same five of 200 draws of `tests.simulator.floor` miss as before.
