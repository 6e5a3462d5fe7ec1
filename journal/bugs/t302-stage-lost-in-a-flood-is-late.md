# T302: A stage lost in a flood cost more than promised

State: mended

## How it showed

In the audit's `flood-kill`, with seed 611, a stream had a gap of 3.66 s, where P74 allows 3.5. In `flood-cold`, which has no partner, a first token took 67.8 s, where P75 allowed 60.4.
The same find had a miss with twins, which is [T3](t3-hedges-in-waves.md), and one of a handover, which is in [T569](t569-times-on-too-few-cores.md).

## Cause

- Lost streams went back in the order in which they had begun, however long each had been silent.
- One stream in sixteen had just filled a page, with a row that never came back. The first stage had that page and the partner did not, so the stream lost a trip and its place in the queue.
- An accepted prompt had already queued for up to 10 s, and then waited behind every stream.

## Fix

The stream that has been silent longest goes first. A text that ends with a page sends that page again. An accepted prompt gives way to streams for only 12 s.
That adds to the streams' stall, so those that are back now take a twentieth of each step, and not a tenth.

| virtual time, with a partner | longest gap, s |
|---|---|
| Before | 2.94 |
| The longest silent first | 2.73 |
| And the last page is sent again | 2.49 |

With no partner, letting prompts in took the longest first token from 48.1 s to 19.7, and the longest gap from 41.8 s to 43.9, before the change of share.

| real processes on four cores, seed 611 | before | after | bound |
|---|---|---|---|
| `flood-kill`: longest gap, s | **3.66** | 2.88 | 3.5 |
| `flood-cold`: longest first token, s | **67.8** | 20.3 | 60.4; 61.8 |
| `flood-cold`: longest gap, s | 57.8 | 57.8 | the same |

With seed 612, `flood-cold` had a first token of 23.2 s and a gap of 57.7, for 61.7.

## Test

`test_a_request_that_had_queued_before_a_cold_loss_does_not_then_wait_out_the_whole_recovery` and `test_streams_go_back_to_a_partner_in_the_order_of_their_silence_and_lose_no_trip`.

## Cost

Until the last stream is back, the others run at half the speed that they did. A prompt of over 2,048 tokens still waits for all of them.
