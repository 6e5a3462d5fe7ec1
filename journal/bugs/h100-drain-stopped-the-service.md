# H100: `relay drain` could stop the service

State: mended

## How it showed

In virtual time, a stage and its only spare or twin were asked to drain at once. No request was served from then on.

## Cause

The command's check for a successor sees no other drain, nor whether a spare is large enough or will last. And a ring with a draining worker and no successor took no requests, as it must after SIGTERM.

## Fix

A worker says whether it `can_stay`. One that can serves on until there is a successor, and the command waits.

## Test

`test_workers_that_are_asked_to_drain_serve_on_until_a_successor_comes`.

## Cost

None.
