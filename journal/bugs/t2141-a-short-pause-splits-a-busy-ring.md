# T2141: A pause of 2 s split a very busy ring that had no spare

State: mended.

## How it showed

In the simulator, pauses of 2, 3 and 4 s cost gaps of 13.3, 14.2 and 14.9 s, and a second split to grow back. Before the wait was shortened, they cost 2.2, 3.2 and 4.2 s.
On real packets under 300 streams, a pause of 3 s cost a gap of 33.9 s, on an overloaded host (`python -m experiments.wan_faults pause`).

## Cause

A pause looks like a loss of power. To keep that within 20 s, the wait was cut to 1 s once the streams would take about 9 s to compute again.

## Fix

A silent machine is always given 3 s after it is suspected, so a pause of under 4 s splits nothing. Pauses of 2, 3 and 3.5 s now cost 2.2, 3.2 and 3.7 s.
A real loss of power costs a very busy ring 2 s more ([T2140](t2140-recomputing-overruns-the-gap.md)). A machine that is silent for 4 s counts as lost there, and costs two splits.

[An earlier patch](../patches/sit-out-a-pause.patch) waited 3 s only where that still kept 20 s, and so did not help under 300 streams.

## Test

`test_a_busy_ring_sits_out_a_pause_of_3_s`.
