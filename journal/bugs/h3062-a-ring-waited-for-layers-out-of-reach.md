# H3062: A ring was given up for one that could not fetch its layers

State: mended. Found by an independent test of paths, NAT and rings that shrink.

## How it showed

A stage that was cut from the only gateway got new layers, by a new order or as a spare, and nothing was served while the cut lasted. A reboot of 12 s cost a minute, in which the others fetched layers that they no longer needed (P471, P331).

## Cause

Fetching was not forwarded, a load could not be left, and only a ring that answered could grow back.

## Fix

A worker that no gateway answers fetches through another worker. A load ends once other layers are assigned, and a short ring that is still loading grows back when its machine returns ([the design](../fitting-rings.md#fetching-and-requests-that-do-not-fit)). The three cases then had gaps of 8, 9 and 9 s, in one run each.

## Test

`tests/agent/test_piece_exchange.py` and `tests/simulator/test_resizing.py`.

## Cost

A stage whose disk has under 2 GiB to spare still fetches nothing ahead, so a planned split pauses its ring for that fetch.
