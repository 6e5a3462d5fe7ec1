# W570: A stream that had ended held its place at a lost core

State: mended

## How it showed

Found by an independent test of the core. A tenant with `--max-streams 1` got 429s for up to 1.6 s after its only stream had ended, if that stream's first core had been killed.

## Cause

An ending freed the place only for the core that told of it. The dead core's claim stood until it was forgotten, after 2 s.

## Fix

A core tells the arbiter each stream's ticket, which its front raises at every try. Only the latest try holds the place.

## Test

`test_a_carried_stream_holds_its_place_until_it_ends_at_its_latest_core` in `tests/gateway/test_tenant_limits.py`.

## Cost

None.
