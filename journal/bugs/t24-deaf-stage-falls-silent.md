# T24: A city that heard nothing was replaced only after three seconds

State: mended. A stage that was found deaf stays so until it answers a ping.

## How it showed

In the audit's `cities-single` with seed 102, Melbourne could send but heard nothing, and the first stream was back after 3.4 to 3.7 s. P41 allows 3.
In virtual time the same fault cost 1.5 s, which is why no test had seen it. With the fix, the audit saw 1.6 s.

## Cause

A gateway suspects a later stage once that has gone on sending for 0.8 s while answering no ping. The time was counted up to the last frame heard.
A real link soon stops when nothing is acknowledged, and a simulated one does not. We logged each frame: the last came 0.84 s after the last echo, which
counts as 0.73. There the count stood still, and a gateway does not report a later stage for mere silence. The next stage reported it only 1.9 s after the deaf one had missed its own neighbours.

Our first guess was that rare retransmissions kept restarting the count. The log showed none.

## Fix

After 0.4 s of sending without answering, a worker is deaf, and the count runs on by the clock until an echo comes (`placement/pings.py`).

## Test

`test_a_deaf_stage_is_replaced_though_its_link_to_the_gateway_soon_falls_silent`, in `tests/simulator/test_partners.py`.
