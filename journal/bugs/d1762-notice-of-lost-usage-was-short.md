# D1762: The notice of lost usage left out open streams

State: mended

## How it showed

By reading. A coordinator that stops with usage that no disk has taken says how much. It added up the changed lines, but open streams' later counts are in one row of their own. So it could say that 0 tokens were lost.

## Fix

Each request notes the version in which that row last raised its count. Before the notice, the lines of those that no disk has are written out.

## Test

`test_the_notice_of_lost_usage_has_open_streams_latest_counts_and_none_that_were_saved` in `tests/gateway/test_usage_logs.py`.

## Cost

None. As before, a request counts whole in the notice, though a disk may have its beginning.
