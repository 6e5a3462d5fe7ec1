# A link sends what its path can carry

**On a line of 0.25 Mbit/s, frames now fill 0.54 to 0.93 of it, where they filled 0.31 to 0.91, and its overflow falls from up to 85% to under 9%.**
A link that sees a full path for a second shrinks its window to as little as two packets, and sends no parity.
On real packets, eight streams of the toy went from 0.3 tokens a second to 19 to 26 once the backlog had drained. `--tcp-only` gave 21 to 28.
With all of a city's links thin they make 25, and 12 under `--tcp-only`.

## The problem

Congestion was judged a round at a time, and eight lost packets a round were excused as chance. A round on such a line has about five. So all its loss counted as random,
which called for parity, which added to the loss. The window also never fell under 48 kB, three times the line's buffer. And after one loss, every ack carried a bitmap of up to 512 bytes.

## What was tried

`python -m experiments.transports.thin` is one hop in virtual time. These are shares of what the line could carry at 0.25 Mbit/s, with the share of packets that overflowed.

| buffer, streams, random loss | before | window and priced parity | and repeated jumps | and heavy loss with no queue | final |
|---|---|---|---|---|---|
| 2 kB, 8, none | 0.31 (79%) | 0.68 (7%) | 0.86 (1%) | 0.86 (1%) | 0.89 (0%) |
| 2 kB, 8, 1% | 0.31 (78%) | 0.32 (79%) | 0.32 (79%) | 0.81 (3%) | 0.82 (2%) |
| 16 kB, 8, none | 0.52 (0%) | 0.88 | 0.88 | | 0.88 |
| 16 kB, 8, 1% | 0.52 (0%) | 0.54 | 0.54 | | 0.54 |
| 16 kB, 100, none | 0.86 (60%) | 0.92 (1%) | 0.92 (5%) | | 0.92 (5%) |
| 256 kB, 100, none | 0.60 (0%) | 0.92 | 0.92 | | 0.92 |

- **The window.** A small floor for every link was not tried: on a fast path, a paused receiver looks like an overflow, and the floor is what lets it recover at once. So the floor falls only when most of eight rounds overflow.
- **Repeated jumps.** A rise of 40 ms in the delay was taken for a longer route. One full packet takes 48 ms on this line, so the least delay climbed to the top of the queue, and no queue was seen. A second jump within 3 s now undoes the first. Pacing single packets came in the same step.
- **Heavy loss with no queue.** With a buffer of one packet, 85% was lost and no delay showed. Loss over a half now counts too.
- **Priced parity lost.** We first gave a block parity until the next packet cost more time than it saved. That did well in virtual time, and failed on real packets: 1 to 5 tokens a second.
  The line also carries the heartbeats of three idle links. Each had learnt from the first flood that packets are lost in long runs, and sent nine parity packets with every heartbeat.
  Now a full trickle gets none and forgets what it learnt, and a light link learns nothing from a round that loses over a quarter.
- **Acks** tell only of the gaps of the last two to four seconds, so ranges were not needed. Telling each gap in only eight acks hid some loss on a busy link of 32 Mbit/s.

The row that stays at 0.54 has its eight streams in step, so the line idles for the rest of each trip.

## One mechanism, and a city whose links are all thin

Those steps left four ideas of a thin link in `congestion.py`, and a thin city still did worse than under TCP ([T1724](bugs/t1724-every-way-is-thin.md)).
Now `ThinPath` alone judges. Two spans of 0.5 s running that overflow, or have a long queue, while the path delivers little, make it thin. It then gets no parity, and after an overflow a window of what it has just delivered, evenly paced.
In virtual time that carries what the four rules did: 0.81 to 0.92 of the line in the rows above, and 0.53 in the one whose streams are in step.

Real packets showed that the window had been the least of it. `python -m experiments.wan_faults thin-city --streams 8 --hold-s 50` has a buffer of 50 ms, which is two packets. Each row is one run, on four cores of a Xeon Ice Lake at a load of 40 to 80.

| | longest gap | tokens a second, in the second half |
|---|---|---|
| `--tcp-only` | 6.9 s | 12 |
| `ThinPath`, slower probes for datagrams, and moves on trial | 9.7 s | 7 |
| and a link that is held back leaves | The ring shrank twice | |
| and light links stay, and a stale backlog is dropped | 9.8 s | 25 |

- **Probes.** A link that had given datagrams up sent 1,200 bytes every 25 ms to find them again: one and a half times the line. Now it is every 0.1 s, or 0.5 s while its frames get through another way.
- **Trials.** A link that fills its way makes that look slow. So it compares a new way with that way's own round trip when idle. If the slowness came along, it goes back for two minutes.
- **A wrong guess.** With a short queue the link's probes came back in time, so it stayed on one thin hop beside a wide forwarder, at 24 tokens a second. Its backlog was in its own outbox, which now counts.
- **Light links** lost half of their heartbeats to the full buffer, and moved every second or two, with probes and handshakes. They now stay while anything arrives, and keep to datagrams.
- **The backlog** was most of the loss. Eight streams had a megabyte of drafts in flight, which takes the line half a minute. A link that is 3 s behind, with 3 s more to go, is now dropped and dialled again. The ring already recovers from lost batches.

The last two went in together, so neither's gain is known alone. The line could carry about 50 rows a second.

## What is left

The first stage still sends bursts of 50 to 80 kB into the line now and then, which makes gaps of 2 to 3 s. In one run, at a load of 80, the ring was still slow two minutes after the heal, with links that were wide again. We did not find why.

A link that has failed a trial stays for its two minutes, even if only its own hop is thin by then. Links on TCP alone have no window of their own, and drop no backlog.

A light link behind somebody else's queue of over 45 ms goes without parity, so there a lost packet costs a round trip.
