# W570: A stream that had ended held its place at a lost core

State: mended

## How it showed

Found by an independent test of the core. A tenant with `--max-streams 1` got 429s for up to 1.6 s after its only stream had ended, if that stream's first core had been killed.

## Cause

An ending freed the place only for the core that told of it. The dead core's claim stood until it was forgotten, after 2 s.

## Fix

An ending also frees it for any core that has been silent since the stream was carried away.

## Test

`test_a_carried_stream_that_ends_frees_its_place_at_a_silent_core` in `tests/gateway/test_tenant_limits.py`.

## Cost

None.
