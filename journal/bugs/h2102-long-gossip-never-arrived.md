# H2102: A gateway with a thin link and many keys could never catch up

State: mended. It was in no release.

## How it showed

By reading. When gossip left httpx, its limit on a silence became one on the whole call: 2 s, or 6 s for a gateway that had been silent.
At 100,000 keys a reply has 0.7 MB, and a new gateway asks all the others at once. With 27 others that takes 25 Mbit/s, or the calls are given up and begun again.

## Fix

The time runs from the last bytes of the reply. A call's own body must still arrive within it.

## Test

`test_a_gateway_is_waited_for_while_its_reply_keeps_coming` in `tests/agent/test_many_gateways.py`.

## Cost

A timer for each part of a reply to gossip.
