# D623: a test of damaged accounts failed now and then

State: mended

## How it showed

`test_damage_to_a_page_that_no_core_reads_is_repaired_from_the_other_gateways` once waited in vain for the notice. Its file proved to be sound.

## Cause

Tests took a killed process for ended once it was a zombie. But its other threads may still hold its locks. The test's own connection then leaves SQLite's log in place, and the log later puts the zeroed page back. In a trial with a small program, the log stayed in 6 tries of 10.

## Fix

A process has ended only once its last thread has. In that trial, the log then stayed in none of 10. The test also empties the log itself.

## Test

That test. No change to Relay was needed.

## Cost

None.
