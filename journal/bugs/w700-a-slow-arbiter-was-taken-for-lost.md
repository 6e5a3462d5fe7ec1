# W700: On busy machines a tenant had three times its streams, with no gateway lost

State: mended

## How it showed

The audit's `limits`, beside another cluster on the same cores, let 20 streams run for a limit of 7 (P116). It did so again on seed 402, on three cores with 24 busy loops.
An independent test of the core found it too (W803): with the arbiter's agent paused for 1.3 s, a tenant had 9 streams for a limit of 3.

## Cause

A trace of that run showed three.

- A core that had no ruling within 1 s allowed the whole limit by itself. Its next call needed a new handshake, and so was slower still.
- The arbiter forgot a core's streams after 2 s of silence, even if slow calls or its own stall were the reason.
- A new arbiter ruled on the first core's requests before the others had told it their streams. One is also chosen with no loss, as when a gateway joins.

## Fix

A core waits 3.5 s, by when the agents have given a silent gateway up, and then asks its successor. It holds new requests for 1.5 s after a change of arbiter.
After slow calls both waits grow, by up to 8 s, and so does the time for which the arbiter remembers that core. The arbiter does not count its own stalls as silence.

The same run then had 7 streams. A gateway that is silent for longer than those waits cannot be told from one that is lost, and P218 then applies.

## Test

`test_a_slow_arbiter_is_waited_for` and the next four, in `tests/gateway/test_tenant_limits.py`.

## Cost

When the arbiter loses power or hangs, new requests of tenants with a limit wait about 5 s, and not 1 s. Other tenants, and open streams, wait no longer than before.
