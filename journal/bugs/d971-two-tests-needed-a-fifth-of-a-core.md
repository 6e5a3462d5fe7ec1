# D971: Two tests of a helper's limits needed a fifth of a core

State: mended.

## How it showed

Found by a run of the tests on overloaded cores. A schema check that should be `too_costly` got a 503. It fails so beside eight busy loops on one core.

## Cause

A helper may compute for 2 s, and is taken for silent after 10 s by the clock. With under a fifth of a core the second comes first, as `docs/api.md` says. The test was of the first limit, and ran under both.

## Fix

It and the other test of that limit put the deadline out of reach. The limit on processor time and their assertions are as before, and the deadline has its own tests.

## Test

`test_a_check_that_passes_its_limits_does_not_say_that_it_can_be_resumed` in `tests/gateway/test_answers.py`, and
`test_a_helper_that_passes_its_limits_is_stopped_and_holds_up_no_other` in `tests/gateway/test_abuse.py`. Both pass beside those loops.

## Cost

None.
