# H325: A stream had no keep-alive for 15 s after its last token

State: mended.

## How it showed

An independent test under load cut the only gateway's power. Streams that had just had their last token heard nothing from their front for 15 s.

## Cause

The front waited for a core to save their usage, and wrote nothing meanwhile.

## Fix

That wait sends keep-alives, and ends after 3 s. The front keeps the report.

## Test

`test_a_stream_is_kept_alive_while_its_usage_is_saved` and `test_no_reply_waits_long_for_a_core_that_has_gone` in `tests/gateway/test_settling.py`.

## Cost

After 3 s without a core, a client is told usage that only its front has.
