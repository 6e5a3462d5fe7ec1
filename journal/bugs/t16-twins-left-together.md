# T16: With no spare, twins did not take turns under SIGTERM

State: mended

## How it showed

Found by a tester of the core. A worker of each twin got SIGTERM. The second exited 2.7 s after the first, before that was back. `/health` was 503,
and requests waited 7 to 8 s (P52). With one spare for the two they waited 2.5 s.

## Cause

A turn was held only by the mark of draining, which went when the leaving worker did. For a moment its ring still seemed to answer, so the twin began
to drain. Once the first ring was known to be broken, the twin drained regardless.

## Fix

A whole ring with a worker that is leaving is neither marked nor handed over while its twin lacks a worker, for up to 60 s from when that began.
A twin that has its workers and is still loading was already waited for.

## Test

`test_twins_take_turns_when_a_worker_of_each_is_told_to_stop` and `test_a_worker_waits_only_so_long_for_its_twin_to_be_whole_again`, in `tests/simulator/test_twins.py`.
With one spare it is `test_twins_take_turns_with_one_spare_for_two_workers_that_never_return`: without the fix, a request waits over 3 s.

## Cost

If a twin's worker does not return, a worker of the other ring takes up to 60 s longer to stop, even with a spare ready. It does not once the gateways have stopped too.
A machine that takes over 60 s to join again is not waited for.
