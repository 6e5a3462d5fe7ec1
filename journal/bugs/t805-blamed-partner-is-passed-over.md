# T805: A partner with every page was passed over for 10 s after it had paused

State: mended

## How it showed

An independent audit's `stages`, with seed 8301, saw a gap of 3.0 s, where P42 allows 2.5. A stage paused, was replaced, and became its replacement's partner. When the replacement was killed, the stage went to a cold spare in another city.
With 100 long streams the gap was 5.3 s, and 1.4 s if the kill came 15 s later.

## Cause

A recent blame counted against a worker before anything else did, even its having the pages.

## Fix

A blame for silence no longer counts against a partner that is heard again and has the pages. One that was blamed while it was heard, for its speed or its links, is doubted as before.

## Test

`test_a_stage_that_is_lost_just_after_a_false_alarm_goes_back_to_the_partner_with_its_pages`.

## Cost

A stage may go back to a machine that then pauses again.
