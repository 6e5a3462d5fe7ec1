# H196: A change that could not work kept the service down while it awaited a machine

State: mended. A pool that has its names is given up once even the machines on their way have been too few for two minutes.

## How it showed

Two machines, two stages and no spare. The new model's folder was deleted just as the machines were sent to it. After 220 s nothing was served, and the change went on, though the manual gives it three minutes.

## Cause

The gateway's own worker could not start, and was written off after a minute. The other could not fetch the tokenizer, for which it is given five. Only then would two minutes for a lack of machines have begun.

## Fix

Those two minutes begin as soon as the lack is certain. If no machine is lost, and one only cannot fetch, it still takes seven. Fetching before the names move would avoid that, and is not built. That is [H540](h540-one-machine-cannot-fetch.md).

## Test

`test_a_change_that_has_stopped_the_service_does_not_await_machines_that_would_be_too_few` in `tests/control/test_changes.py`.
