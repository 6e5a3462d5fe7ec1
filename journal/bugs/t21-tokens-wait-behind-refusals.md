# T21: One tenant's flood of requests with many choices held back every stream's tokens

State: mended

## How it showed

Found by `python -m tools attack submit-flood --seconds 10`, on three cores. The other tenant's longest gap was 5.2 s, where P96 allows 1. It was 5.3, 3.7 and 5.1 in three more runs,
and 1.4 in 0.3.0. All that tenant's streams stopped, and went on at the same moment. Meanwhile its new requests still got their first tokens.

## Cause

A gateway [wakes eight readers in each pass of its loop](../busy-ring.md). Those that had no token yet always went first, the newest of them first. A request with `n` of 64 adds 64 such
readers in one pass, so once any had to wait, the flood added them faster than they were woken. Tokens that had come from the ring waited until it eased.

0.3.0 has the same order. It shows now because passes are longer: each choice of a slow prompt is [compared with its tenant's others](t8-own-prompt-counted.md), and in a profile
`Placer.start` was two thirds of the gateway's samples.

## Fix

Streams that have begun are sure of half of each pass's wakes. Readers with no token yet are woken by turns of tenants, and each tenant's oldest first (`front/streams/wake_queue.py`).
In two runs on the same cores the longest gap was 0.6 and 0.7 s, and the slowest first token 1.6 and 1.9 s.

That leaves little slack for first tokens there. A request's choices still start in one pass, which this attack stretches to between 0.2 and 0.5 s. It was not run on eight cores.

## Test

`tests/simulator/test_gateway_loop.py` counts passes of the loop, for a token and for another tenant's refusal.

## Cost

While streams have tokens waiting too, refusals and first tokens get four wakes in a pass, and not eight.
A flooding tenant's own small requests now wait behind its flood: 2.6 to 4.9 s for their status line, where it was under 1. Without API keys that is every client.

## Attempts to break it

A tester ran floods with hang-ups, a lost stage and drains. No stream stalled or leaked. Beside 30 flooding tenants another's first token still took 2 to 5 s, on three cores.
