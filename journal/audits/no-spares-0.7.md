# Rings with no spares, checked by someone who did not write them

**No stream was wrong, cut or failed. The bound of 20 s for a lost machine was missed ([T2140](../bugs/t2140-recomputing-overruns-the-gap.md)), and a short pause now costs as much as a loss ([T2141](../bugs/t2141-a-short-pause-splits-a-busy-ring.md)).**

Real programs ran the toy on real packets, and every request was compared with `relay reference`. Each figure is one run, on four cores of a Xeon Ice Lake.
Its 32 cores had a load of 17 to 100, so no time here is that of a quiet machine.

## Kept

| fault | what was seen |
|---|---|
| A worker is cut from the only gateway, and then its neighbour loses power; 12 streams | It fetched its new layers through another worker. The gap was 19.5 s: 10 of waiting, and 7 before the first byte. The ring grew back with a gap of 1.1 s. |
| A cut link; a new address | No token for 0.6 s; 0.3 s |
| A worker is killed while an unused link is cut; while a date is 40 days ahead | No token for 9.4 s; 9.4 and 13.2 s |
| A spare's disk is full | It took the stage after 5.3 s, and `relay status` named the disk. |
| A city's links are thin for 50 s; 8 streams | 14 tokens a second, after a gap of 19.6 s. The speed was back 10 s after the heal. |
| 1% loss on every link; 20 streams, with spares | 1.18 of the speed. Its two baselines were 146 and 256 tokens a second, so only a large cost would have shown. |

The thin links' `relay:link_row_seconds` stayed near zero, so the first stage did not know that they were thin. That is probably why it still sends bursts.

## Broken

These had 300 streams, at a load of 52 to 78, and the patch of T2141, which changed no wait there.

| fault | longest gap | growing back |
|---|---|---|
| A machine is lost | **28.8 s** | 30.5 s |
| A city is lost | **33.8 s** | 23.0 s |
| A worker pauses for 3 s | **33.9 s**, with two splits | |

Two neighbours that only dial out kept **0.24** of the speed, for 0.8, with 20 streams and a spare in each city. A test shared the cores then, so that is not settled. In a second run, which was stopped before its figures, their hop went by Sydney for 20 s before it took a forwarder in Perth.

## Not checked

Any bound on quiet cores; bills; an interrupted load on a real cluster; the 503 of a short ring on one; `--tcp-only`; the status's notice of a clock.

## Changed tests

| test | verdict |
|---|---|
| `test_streams_that_take_long_to_compute_again...` | Its author had dropped the bound of 20 s, and made the workload smaller. The bound is back, and a larger workload is T2140's test. |
| `test_a_ring_waits_less_for_a_lost_machine...` | It is as exact as before, and follows the new waits. It has no killed worker, which the test above has. |
| `test_a_link_settles_where_every_way_is_thin` | It has the same workload and bound, and asserts more. `ways.py` takes some packet to arrive on any way that is not cut, so it cannot show a thin way that delivers nothing for 1.5 s. |
| `wan_faults`, with a longer rest after a split | That is sound: it had timed one fault within the last one's recovery. |
| Its baseline of 10 s | That was too short, and could begin while a link was still forwarded. Few streams also repeated their requests, which draft better. It now rests for 25 s, takes a baseline on each side as long as the fault, and goes through all 300 requests. |
