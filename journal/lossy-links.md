# A lost packet costs no round trip

**The problem.** Relay exists for links between cities, and those lose packets. Over TCP, a ring kept a seventh of its
speed at 0.1% loss. With BBR it kept a quarter at 1%. TCP repairs a loss a round trip later, and holds up everything
behind it meanwhile.

**The choice.** Links carry their messages in **UDP datagrams with Reed-Solomon parity**, so that the receiver rebuilds
a lost packet by itself. The datagrams are encrypted under keys that travel over a mutual-TLS connection, which stays
open as the fallback. On four separate machines, 300 streams now run at **13.9 tokens a second with 1% of packets
lost**, where the better TCP gave 3.6.

![Tokens a second against packet loss, for each design](lossy-links.png)

## Results

In these tables, *on* and *off* are speculation, *parity* is the extra packets sent, and *blocks resent* counts the
repairs that still took a round trip. The workload is [`steady`](README.md#the-setup-behind-the-figures).

The first is from separate machines (8 cores for the first stage, gateway and clients, and 4 for each other), with
`harbourline`'s delays and costs and 1,500-byte packets, by `relay serve`, `relay join` and `relay bench --url`. **One
run each**, all 300 outputs exact, and no stage replaced. They were made before the last two changes to congestion
control. The plot's TCP lines are earlier runs of the same kind, at commit 9fe4d89.

| loss | median, on / off | slowest 1% | total | first token p99, s | parity | blocks resent |
|---|---|---|---|---|---|---|
| 0.1% | 13.40 / 5.00 | 10.34 / 4.86 | 2,440 / 1,110 | 0.63 / 0.56 | 4% | 1 |
| 1% | 13.89 / 5.03 | 10.65 / 4.91 | 2,532 / 1,114 | 0.59 / 0.56 | 8% | 0 |

The second shows that even 5% of loss costs only parity, and no speed. It is from one machine of 32 cores at `76b8b3c`,
with real packets between network namespaces: `relay bench --packets --threads 3 --parallel 2`, and a `--profile` such
as `harbourline,loss_percent=1,loss_burst=4` for each row. **One run each**, all exact, and no stage replaced. The runs
with speculation had the machine to themselves (a load of 6); those without ran three at a time beside two other
clusters (about 20).

| loss | median, on / off | slowest 1% | total | first token p99, s | parity |
|---|---|---|---|---|---|
| none | 14.34 / 5.10 | 10.90 / 4.97 | 2,572 / 1,126 | 0.59 / 0.56 | 1% |
| 0.1% | 14.32 / 5.10 | 11.00 / 4.97 | 2,567 / 1,125 | 0.58 / 0.58 | 4% |
| 1% | 14.50 / 5.09 | 11.09 / 4.96 | 2,598 / 1,123 | 0.60 / 0.55 | 9% |
| 1%, in fours | 14.47 / 5.10 | 11.05 / 4.96 | 2,584 / 1,125 | 0.59 / 0.57 | 21% |
| 5% | 14.38 / 5.11 | 10.96 / 4.96 | 2,564 / 1,126 | 0.59 / 0.57 | 21% |
| none, with 10 ms of jitter | 13.13 / 4.42 | 10.22 / 4.33 | 2,387 / 994 | 0.60 / 0.58 | 1% |

On 32 Mbit/s links (`--profile thin --repeats 5 --parallel 5 --threads 2`, at a load of 22 to 33), the first token's p99
was 11.0, 10.0, 11.9, 10.5 and 12.4 s with speculation, and 15.3, 13.7, 13.0, 10.4 and 13.7 s without: at worst 1.01
times. Both are long, because the prompts alone overfill that link. The median was 9.2 to 9.7 tokens a second against
4.2 to 4.4. No stage was replaced, but in seven of the ten runs the gateway took the full link for a [slow
stage](blame.md) for a while.

Our first try at the second table ran nine clusters side by side to save time. The load passed 150, from the kernels'
spinning threads, and the figures meant nothing.

The same datagrams with no parity (`experiments/transports/no_parity/`) lost too. On a full ring on a badly overloaded
machine they gave 6.4 and 5.2 tokens a second at 0.1% and 1%, and `--tcp-only` 7.6 and 4.3. Those say little, as the
load differed between them; the one-hop figures below are the better evidence.

## Why TCP cannot do it

A full ring sends a batch of about 70 packets every 15 ms on each hop. At 1% loss, half of all batches lose a packet.
TCP replaces it a round trip later (120 ms on the longest hop), and delivers nothing meanwhile, so eight batches wait
for it. BBR cures the other half of the trouble, the collapsing window, and we tried it first. No setting cures the
wait. Only sending the repair *before* the loss is known does.

## Would an existing transport serve?

We sent a full ring's traffic over one hop, Perth to Brisbane, on real packets (`python -m experiments.transports.hop`).
Each figure is how late a batch was delivered, in order, as mean / p99 in ms, or else the share that came at all. The
last column is the cores that the sender and the receiver used.

| on a busy machine | no loss | 1% | 1%, in fours | cores at 1% |
|---|---|---|---|---|
| TCP with BBR | 14 / 290 | 138 / 413 | 89 / 313 | 0.03 + 0.02 |
| aioquic's datagrams, 20% parity | 54% came | 2% came | 6% came | 0.9 + 0.6, with no loss |
| qh3's datagrams, 20% parity | 99% came | 97% came | 98% came | 0.14 + 0.19 |
| SRT, resending | 14 / 21 | 131 / 287 | 81 / 242 | 0.09 + 0.07 |
| SRT with its parity | 15 / 22 | 16 / 35 | 11% came | 0.12 + 0.11 |
| **ours** | 3 / 7 | **3 / 8** | **3 / 9** | 0.08 + 0.08 |

The two QUIC libraries, aioquic and qh3, resend nothing, and their cores are from an earlier run on a less busy machine,
in which qh3 delivered everything, at 4 / 9. At 400 Mbit/s (`--frame-kb 750`) ours takes 0.25 of a core to send and 0.34
to receive, and 0.28 and 0.41 at 1% loss.

- **aioquic** handles each packet in Python and applies CUBIC to datagrams too, so it cannot keep up even without loss.
- **qh3** keeps up, with our parity on top. But it appears not to limit datagrams at all, and tells the application
  neither what was lost nor how much may be sent. Parity, repairs, ordering, congestion control and the fallback would
  all still be ours. It would replace only `sealing.py` and `prober.py`, 130 lines, for about twice the processor time.
- **SRT** is the nearest miss. Its row-and-column parity hides 1% of random loss, but not bursts. And the parity is
  fixed at 30%, live mode has no congestion control, its keys come from a shared passphrase, and there is no wheel to
  install.
- We did not try `iroh`, or `aiopquic`, which needs Python 3.12.

So we joined standard parts: AES-GCM and HKDF from `cryptography`, with IPsec's replay window and QUIC's limit on a
key's use; and a Reed-Solomon library. Choosing that took longer than expected. For 72 shards of 1,408 bytes with 8 of
parity, on a busy machine:

| | encode | mend two | wheels |
|---|---|---|---|
| `reed-solomon-leopard` | 16 µs | 300 µs | none for Python 3.13 |
| `zfec` | 490 µs | 130 µs | none for ARM Linux |
| `pyeclib`, by its own interface | 35 µs | 1,800 µs | all that we need; 80 bytes more a shard |

We take `pyeclib`'s wheel and call the ISA-L inside it. That also lets us make any parity shard at any time, so a repair
needs only the *number* of shards missing, and an ack is one byte a block. ([A kernel of our own](operators.md#parity) has since replaced it.)

## The design

A sender cuts its messages into *blocks*, and each block into packets, or *shards*. It adds parity shards, and the
receiver can rebuild the block from any of them, as many as it has data shards:

```
sent       d1 d2 d3 d4 d5 d6 p1 p2      six shards of data, and two of parity
received   d1 -- d3 d4 -- d6 p1 p2      any six give the block, with no round trip
received   d1 -- -- d4 -- d6 p1 p2      only five: the ack asks for one more shard of parity
```

- **One sequence of blocks.** Messages wait in three queues by priority, which is applied as blocks are cut, so the
  receiver has only one order to keep. The price is that an urgent message can wait behind a bulk block that parity
  failed to mend.
- **Any block can go by UDP or by TCP.** Each is kept until it is delivered. When UDP stops or returns, those that are
  kept go again by the other way. That one rule covers the first round trip of a link, blocked UDP, a shrinking MTU, a
  cut, and closing.
- **Parity follows runs of loss, not its rate.** We count lost runs by length, and give each block the least parity that
  fails one time in 5,000. So 1% costs about 8% of parity when it is random, and 17% when it comes in fours (21% in the
  full ring's run above). With no loss it is one packet a batch.
- **The GIL is never released.** The first stage's Python thread is the ring's bottleneck, and a call that releases the
  lock waits up to 0.5 ms to get it back. An answer of ten packets, read by ten `recv` calls, could take 5 ms. So
  `recvmmsg`, segmented `sendmsg` and ISA-L are called with the lock held. We expected to have to encrypt whole batches
  to afford AES-GCM. It takes 0.6 µs a packet, so each packet is encrypted by itself, and a forged one never reaches the
  decoder.

## Congestion control was the hard part

Random loss was handled by our first version. A *full* link needed six more, since a sender must tell random loss, which
calls for more parity, from overflow, which calls for slowing down. We found each mistake in virtual time, by a greedy
sender or a whole ring on 4 or 32 Mbit/s with a 50 ms buffer.

| what we did | what happened | what we do now |
|---|---|---|
| Learned parity from all loss | Overflow raised the parity, which raised the overflow: 88% parity, and 60% of the link's speed | Loss in a round trip that is put down to overflow does not count towards parity |
| Took a round's *least* delay for the queue | Bursts overflowed the buffer while the least stayed near zero | Take its median delay |
| Sent each block in one burst, and repairs outside the window | At 4 Mbit/s, repairs overflowed again and again | Blocks leave in paced bursts, and all obey the window |
| Took any loss that outlasted a back-off for random | At a full link it "learned" 12% | Do so only if there is no queue, and then undo the back-off |
| Let the window grow while the link was idle | The next surge of prompts overflowed it | Once the capacity is known, no more is in flight than the link holds |
| Backed off from what one burst got through | On `thin`, trips reached a second while the link stood a third idle | Back off from the delivery rate, and pace by it for 30 s |

**Sharing is fair with CUBIC, and we lose to BBR.** Beside a greedy sender of ours on `thin`, a CUBIC download keeps 35
to 61% of the link, and beside a full ring 56% (`python -m experiments.transports.ring download --control cubic`). (Our
TCP with BBR leaves it 2 to 8% after the first seconds.) A BBR download keeps a standing queue and does not back off on
loss, and leaves us 5 to 9%. Two cures lost:

- Holding 80 KB in the queue whatever the loss (commit "Keep a share of a link beside a sender that heeds no loss") won
  11%, and lost 45% of our packets.
- Handing the link to TCP with BBR (commit "Hand a link to TCP while a sender that heeds no loss crowds our datagrams
  out") won 33% in its first run, and we believed it. Three more gave 3 to 10%, and plain TCP with BBR, arriving second,
  gets only 6 to 19% itself. It was not worth the extra code.

These figures of sharing are from a busy machine.

## The scheduler: a longer route is not a queue

The first stage drafts less when a link has a queue. It measured the queue as the delay above the least seen, so it
mistook a change to a longer route for a queue, and unlearned that at only 1 ms a second. But a *jump* in delay that is
greater than a batch's own time on the wire cannot be a queue of our making. Now such a jump is discounted at once, and
if it lasts a second it becomes the new least (`ring/meters/link_meter.py`). A rise that creeps in is accepted after it has
stayed level for two seconds.

Our first version simply forgot any long queue within seconds. Behind a starved link it forgot a real one, and a trip
reached 90 s. So the first stage now also stops, on its own clock, whenever its oldest batch is twice as late as usual.
That needs no report from the link.

With 100 ms added each way between Melbourne and Perth under a sustained load
(`python -m experiments.transports.ring delay`), the ring gave 2,740, 2,698 and 2,299 tokens a second in the next three
spans of 5 s. One that had the delay from the start gave 2,870, 2,518 and 1,903. That is one pair, on a busy machine.

**On `thin`, the first token's p99 is not settled.** Prompts alone overfill that link, and no draft is sent while they
wait, so on and off should be alike. In virtual time with the real datagram protocol
(`experiments/transports/virtual.py`) three seeds gave 7.0, 10.0 and 11.4 s against off's 9.8, 5.8 and 11.2. The spread
is the first stage's estimate of a row's time on the link, which wanders between 100 and 180 µs where the truth is
about 140. On real packets, our first two pairs were from the overloaded machine: 30 and 25 s against 28 and 27. The
five later pairs are [above](#results). The transport knows a full link's capacity, and should one day tell the
scheduler.

## The rules in 0.7

[The manual](../docs/deploy.md#the-network) has what a user needs. These are the finer points.

A link begins as a TCP connection with mutual TLS. Over it the dialer sends two fresh keys, and from then on messages
travel in UDP datagrams, encrypted with AES-GCM. Each batch is followed by Reed-Solomon parity, so a lost packet is rebuilt
where it was missed, and costs no round trip.

| when | the link |
|---|---|
| Packets are lost | adds parity: on a full ring, about 1% with no loss, 4% at 0.1%, 9% at 1% and 21% at 5%. Loss in bursts gets more. Every message gets at least one parity packet, so an idle link shows up to 100%. What parity cannot mend is sent again. |
| It is full | backs off, and shares with TCP. The first stage stops drafting, and holds prompts back so that committed tokens go first. On a [very thin line](thin-links.md) it sends no parity, and keeps as little as two packets in flight. If a path narrows to that under seconds of batches, they are dropped, and the ring sends again what it still needs. |
| Messages are queued | sends heartbeats, plans and the verifier's answers first, then batches and prompts. KV cache pages for a twin ring go last, and also yield to other links' traffic. |
| The MTU is small | finds it by probing, from 1,228 bytes to jumbo frames. It needs no ICMP, and nothing is fragmented. |
| UDP is blocked, or stops | uses its TCP connection within about half a second, loses no message, and returns when UDP does. |
| An end's address changes | follows it: each end sends to wherever the newest authentic packet came from. |
| The path is cut, far slower, or was never there | takes [another](other-paths.md#the-rules-in-07). |

On TCP, Relay asks for BBR, and gets it where the kernel offers it to ordinary users. Links use TCP alone with
`--tcp-only`, through an HTTP proxy, and on systems other than Linux. They are then slow if packets are lost. etcd, and
the model's files on their way to a joiner, always use TCP; no token waits for either. In a pool of more than 24
workers, gateways' links to them are TCP too, but for some to first stages, because [idle datagram links are
dear](many-machines.md).

A full ring of the toy sends about 50 Mbit/s on each hop, before parity. One link carries 400 Mbit/s on less than half a
core at each end.

It also names each pair that is forwarded or cannot talk, and each worker whose clock is over a minute off. It names a closed port too, even while that machine's own connections carry its links. A forwarded link shows the figures of its first hop, and the whole round trip.

Loss is over the last few seconds, and the counts are since the link connected. Lost packets are harmless; *blocks
resent* are the repairs that took a round trip. For each link with `TCP` in the second column, a line
below says why: usually a firewall drops UDP. The live page shows the same figures, and so does `/metrics`, by `source` and `target`: `relay:link_round_trip_seconds`,
`relay:link_loss_ratio`, `relay:link_packet_bytes`, and the counters `relay:link_data_packets`,
`relay:link_parity_packets`, `relay:link_lost_packets` and `relay:link_resent_blocks`.

A link asks for 8 MB of socket buffer, and gets `net.core.rmem_max` at most. If a link of several hundred Mbit/s shows
loss that the path does not have, raising that saves some parity.

### Trying it on one machine

```sh
relay up --profile lossy                                    # harbourline, with 1% of packets lost
relay up --profile harbourline,loss_percent=1,loss_burst=4  # any profile takes changes
relay up --profile harbourline,mtu_bytes=1000               # too small for our datagrams, so TCP takes over
sudo .venv/bin/relay bench --packets --profile lossy        # on real packets, between network namespaces
```

The emulator drops real datagrams. For a TCP stream it only models loss, as a round trip's wait. So measure whatever
concerns loss or congestion with `--packets`, where the kernel's own TCP and UDP meet 1,500-byte packets and a 50 ms
buffer.

## Not done

- A TCP handshake and TLS still open each link, so loss can delay a new link, though no longer a batch. A lost SYN is
  replaced after 0.25 s.
- Only Linux sends datagrams. There is no ECN.
- Reordering is not loss, and is not counted as such, but it causes needless repairs.
