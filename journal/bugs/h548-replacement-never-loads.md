# H548: A replacement that never finishes loading keeps its stage from a sound spare

State: mended

## How it showed

A review of what the journal admits found it. Streams wait up to 12 minutes, as the manual says. But a spare that joins meanwhile is not given the stage.

## Cause

Nobody can tell a slow load from one that has hung, so only the worker's own watchdog ends it, after 30 minutes.

## Fix

When a ring has waited a minute, and only one stage is still loading, a spare that is as large is named as that stage's successor. Whichever has the layers first gets the stage. While two stages load, both are left alone.

## Test

`test_a_replacement_that_never_finishes_loading_gives_way_to_a_sound_spare`.

## Cost

A spare may fetch layers for nothing.
