# H940: An upgrade by the manual took an added model down

State: mended

## How it showed

An independent test of the operator's tools found it. With two models, both spares and one gateway were upgraded from 0.5. That gateway passed `/health`, but requests for the second model failed there, and then on every gateway, for over a minute (P89, P283).

## Cause

`/health` passes if any model is served. Spares belong to the oldest model, so only that has a ring of the new edition at once. An added model gets one when its worker, which the new edition cannot see, has been absent for 60 s.
And only the first three gateways by name look after the pools. If the upgraded one was not among them, no spare moved at all.

## Fix

Gateways tell each other their editions, and each looks after the pools while one of another edition is up. The steps then kept the first gateway out of the load balancer until it serves every model.

A load balancer that goes only by `/health` still sends it requests too soon. Failing `/health` until each model has had a ring was built, and none of 1,690 requests failed. It was dropped, since P236 promises a 200 if any model is served.
Not waiting for the old edition's worker would shorten the gap to a spare's restart, but not close it. That was not tried.

0.7 ends it by [withdrawing that upgrade](../one-release-at-a-time.md): it runs beside no earlier release. `CONTRIBUTING.md` warns any release that would run beside another edition again.

## Test

`tests/agent/test_versions.py`, and the last of `tests/agent/test_pool_controller.py`.

## Cost

An upgrade takes an outage, or a second cluster.
