# T30: With no partner, a very full ring recovers a little more slowly than promised

State: open

## How it showed

In virtual time, with the test that replaced [T9](t9-floods-that-were-not-seen.md)'s. A slow ring held 453 short streams, whose rows were 55 s of work, so P74 allows 77 s.
The last had a token again after 76 to 78 s, and the second token that the test asks for after 78 to 80. None ended, and no token was at stake.

## Cause

Recovered streams take a tenth of each step. And the ring ran 265 rows a second, where it runs 313 when full. Probably lost streams are let back too few at a time for full steps.

## Fix

Rounding that tenth down gained about 4 s. A wider window for lost streams was not tried.

## Test

`tests/known_issues/test_cold_recovery.py` is expected to fail.

## Cost

None.
