# T1781: After a power cut, a ring came back on its first machines alone, and cold

State: mended

## How it showed

Every machine restarted, and two came back 30 s after the others. The layers had by then been split among those, so a turn computed its whole stored context again, and the ring was split once more when all were there.

## Cause

A restart was timed like the loss of one machine: 10 s from when the ring broke. If the gateways had stayed up, those 10 s were over before any machine was back.

## Fix

A ring none of whose workers has survived waits from the first machine's return, for 50 s. That is 10 s short of `--stall-s`, and follows it down, so that open streams outlast the wait. Nothing waits for a removed machine.

## Test

`test_machines_that_come_back_one_by_one_get_their_own_layers` in `tests/simulator/test_store.py`, unchanged, and
`test_a_ring_that_has_wholly_restarted_waits_longer_for_its_last_machine_but_not_for_ever` in `tests/simulator/test_resizing.py`.

## Cost

If one machine does not outlive the power cut, the ring serves 40 s later.
