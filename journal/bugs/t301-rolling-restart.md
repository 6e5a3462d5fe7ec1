# T301: A quick rolling restart keeps less than 0.9 of the throughput

State: open

## How it showed

The drill `restart:drain` restarts eight workers under 300 streams, each a second after the ring is whole again. It kept 0.63 to 0.67 of the throughput, for an aim of 0.9.
Its longest gaps were 1.39 to 1.60 s, where P93 allows 1.5.

## Cause

A move begins a new generation, which ends every sequence. In virtual time, with the toy, that costs 0.63 s of the ring's output and a gap of 0.8 s: the trip that was in flight, each stream's unfinished page, and a trip with no drafts.
The drill makes a move every 3.4 s there, and keeps 0.81. One every 7 s would keep 0.9. On real processes each worker also starts again on the cluster's own cores.

## Fix

None. With no slow start for drafts a move cost 0.60 s, and with no price for a takeover either, 0.58. Both protect something, so both stay.
Handing over open sequences, with no new generation, would be a new protocol, and was not tried. Leave ten seconds between machines.

An independent audit's `rolling`, on eight cores with seed 8301, saw gaps of 0.28 to 0.86 s. It did not run this drill.

## Test

`test_a_ring_keeps_nine_tenths_of_its_output_while_a_stage_is_moved_every_three_seconds` is expected to fail.
