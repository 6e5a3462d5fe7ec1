# W310: a changed limit did not hold while an older stream was open

State: mended

## How it showed

An independent test of the accounts. New requests got 21,000 tokens in 15 s under a limit of 600 a minute, and after a raise to 60,000 all were refused.

## Cause

Each stream kept a copy of its tenant's limits, and the arbiter refilled one balance at the rate of whichever spoke last.

## Fix

Cores send only names. The arbiter looks a limit up in its own keyring as it applies it.

## Test

`test_a_changed_limit_holds_beside_an_older_stream`.

## Cost

The calls between a core and the arbiter have changed. In a rolling upgrade, a core whose arbiter is of the other release allows the whole limit by itself.
