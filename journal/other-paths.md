# Two nodes talk if any path joins them

**A link keeps its keys and its undelivered blocks, and only changes the way that it sends them.** When its own sockets fall silent it
moves to a third node in about 0.6 s. That is before a neighbour is suspected, so no plan changes, no cache is lost, and nothing above
`transport/` knows. A cut hop used to stop a ring with no spares for as long as it lasted. Now the longest gap is 0.8 to 1.3 s.
The same mechanism opens links to workers behind NAT. We use no library for it, and do not punch through NAT.

## The problem

On real packets, with four stages and no spares, 0.6 gave no token for all 71 s of a cut between Melbourne and Perth, though both reached
the other two cities. A hop that flapped left 0.37 of the speed. A new address stopped the ring until that machine was restarted. A worker whose
date was 40 days ahead could open no link. A machine behind NAT was refused.

## The design

- **Trunks.** All nodes order the pool's workers alike, taking each site in turn, and keep an idle connection to the first six that answer.
  So any two have forwarders in common, with nothing to agree on. The kernel's keepalive watches a trunk, so it costs Python nothing.
- **Moving.** A link already kept each block until it was delivered, so as to fall back from UDP to TCP. A trunk is a third carrier of
  the same blocks, encrypted under keys that come from the link's own. Parity and congestion control are each hop's.
- **Choosing** (`transport/paths/choice.py`). A block that is 0.15 s late starts a round of probes by every way at once. They are compared
  with each other and not with a timeout, so a paused or busy peer moves nothing.
- **Calling.** A link that cannot be dialled in 0.6 s makes its TLS handshake through the trunks. Both ends then try for a trunk straight to
  the other, and the link prefers that. So "whichever end can dial, does" needed no reversed connections.
- **Addresses.** Both ends now send datagrams to wherever the newest authentic one came from. A probe carries its sender's present
  address, for new trunks. The address in a plan is part of a worker's identity, and stays.
- **Dates.** Python cannot give OpenSSL a date. So links turn its check off, and check expiry by the `Date` of the gateway's replies to the agent.

## Figures

`python -m experiments.wan_faults`, on four cores of a Xeon Ice Lake at 2.8 GHz that others loaded too. Every stream was complete and exact.
Under 300 streams those cores were full, at 900 to 2,400 tokens a second, so a longer trip hardly shows and the ratios are mostly noise.
The runs of 20 streams wait for the network. Each figure is one run.

| fault | longest gap, 300 streams | speed | longest gap, 20 streams | speed |
|---|---|---|---|---|
| Melbourne and Perth are cut | 1.0 s, 0.9 s | 0.99, 1.04 | 0.8 s | 0.91 |
| The same, one way | 0.9 s | 0.82 | | |
| The same, 5 s in every 10 | 0.9 s, and each link moved once | 1.67 | | |
| The same, with six times the delay | 0.9 s | 0.88 | 0.5 s | 1.04 |
| Sydney, with the gateway, and Melbourne are cut | 0.8 s, 1.3 s | 1.02, 0.98 | 0.8 s | **0.46** |
| Perth's address changes | 0.7 s, 0.7 s | 0.67, 1.01 | | |
| Melbourne and Perth can only dial, with a spare in each city | 0.8 s | 0.93 | 0.7 s | 0.99 |

With no fault, the longest gaps under 300 streams were 0.5 to 0.8 s. With three of four workers behind a stateful firewall from the start, the ring formed,
and a worker that was killed was back after a gap of 7.5 s. With a date 40 days ahead, a neighbour's restart cost 5.4 s, against 45 s before and 5.6 s with the right date.
With the gateway cut from Perth, which is no hop, a restart in Brisbane cost 10.2 s, most of it before the worker had registered. It was 46 s before, and 6.5 s with no cut on quieter cores.

**The limit** is the longer trip. Round Melbourne and Perth by Sydney, it grows from 160 to 190 ms, so about 0.85 is left. Round Sydney and
Melbourne by Brisbane it is 230 ms, or 0.7, and the first stage's way to the gateway may grow too. We did not find why that run kept only 0.46; the speed before the faults
varied from 412 to 579 tokens a second. [A later run](audits/paths-0.7.md) kept 0.67, as much as a direct hop of the same length.

**A sound link** sends no probe. Batches of 94 kB cost both ends together 1.39 to 2.04 ms of processor time before, and 1.69 to 1.91 ms after, in four alternating runs.

**After moves became trials,** one run each under 300 streams had gaps of 1.6 s (cut), 1.5 (one way), 1.1 (flapping) and 0.8 (address), and lost no speed on cores that were full.
Two neighbours that only dial had 0.57 of their speed with 8 streams and **1.26** with 20. With 1% loss it was 0.60 and 1.43. So 10 s before a fault is too short a baseline for so few streams, and those runs settle nothing about speed.

**With a baseline on each side,** 20 streams on three crowded cores kept 0.95 under 1% loss, and **0.58** when two neighbours only dialled. On six cores that was 0.81 over 30 s, and 0.86 in the last ten. Each is one run. Two more, on four cores each, kept 0.85 and 0.86, and under loss 1.00 and 0.98.
On six cores the hop first went by Sydney for 16 s. The fault also kills open trunks, which the kernel takes seconds to notice, and a nearer forwarder must then be sound for 10 s. After that the trip was 200 ms, as on direct links.

**Under `--tcp-only`** a link was plain frames on a stream, so a cut cost 7 s. Links that carry tokens now keep their blocks there too, and move as any do: 1.0 s under eight streams. The price is a receipt for each read, which was not timed.

## Forwarding or reordering

| | forwarding | another order of cities |
|---|---|---|
| Takes | 0.6 s | A new generation, in which stages load other layers and streams are recomputed |
| Trip with Melbourne and Perth cut | 190 ms | 200 ms (Sydney, Melbourne, Brisbane, Perth) |
| With Sydney and Melbourne cut | 230 ms | 200 ms (Sydney, Perth, Melbourne, Brisbane) |
| Costs a third machine | A hop's traffic, in and out | Nothing |
| Helps three stages, a gateway's links, or NAT | Yes | No |

So forwarding comes first, and a worker reports its forwarded round trips (`Member.forwarded`), by which the planner can tell whether another order is shorter.

## What we did not use

None of these was run here. They are judged from their documents, and from [our trial of QUIC](lossy-links.md).

- **libp2p**, which Petals uses. Its [circuit relay](https://github.com/libp2p/specs/blob/master/relay/circuit-v2.md) opens a new connection through a relay, and
  is meant to be limited in time and bytes. An open one does not move, so each cut would lose the frames in flight.
- **iroh** is the nearest: its [connections move](https://docs.iroh.computer/concepts/relays) between a relay and the direct path. Its relays are separate servers, and
  its QUIC resends what is lost, which would undo our parity. We took its shape, with workers as the relays.
- **QUIC's migration** follows a client's new address, as our datagrams now do for both ends. It knows no third node.
- **WireGuard and Tailscale** serve for NAT and addresses, and are still the way for gateways behind NAT. They need root and a second system of keys on every machine. Plain WireGuard does not route round a cut.
- **Punching through NAT** works for [about 70%](https://github.com/plprobelab/network-measurements/blob/master/results/rfm15-nat-hole-punching.md) of pairs, so forwarding is needed anyway.
  With a reachable node in one of the two cities it would gain nothing that we could measure. It would pay where the nearest such node is far: with only Sydney's, the trip grows from 160 to 250 ms.
  Notes could carry the addresses that it needs.
- **Forwarding over the links that a ring already has** needs no trunks. But in a ring of four, no node has links to both ends of a hop but the gateway, whose own city may be the one that is cut.
- **Trunks on demand** would save the idle connections, and add two round trips to a move, which takes it past the 0.8 s at which a stage is suspected.

## Wrong guesses

- A link left a forwarder as soon as a much quicker way answered first. At a heal, that took it straight back to a path that might flap. A way is now given its own usual round trip.
- Only direct ways had to prove themselves before a return. But the way to a forwarder in the peer's city is the same path, so now all must.
- That wait also kept a link on a far slower path for 20 s, after an earlier cut. It no longer applies to leaving the direct way.
- A link that a call had opened stayed on trunks for good. When an overloaded gateway was slow to answer, hundreds did, and forwarding fed the overload. One that was wanted as plain TCP is now dialled again, and replaced.
- A new link reported its first hop's round trip as its own: 44 ms for 160.

## The rules in 0.7

[The manual](../docs/deploy.md#the-network) has what a user needs. These are the finer points.

Two workers, or a worker and a gateway, talk if either can dial the other, or if both reach a third. Every node keeps idle connections to
six workers that can be dialled, taken from each site in turn, and to gateways where there are fewer. Those forward for it.
The link keeps its own keys, so a forwarder can neither read nor alter what it carries.

| when | the link |
|---|---|
| Its path is cut, both ways or one | moves to the quickest forwarder in about 0.6 s, and loses no message. It may take 3 s more if every way has just been slow. |
| Its round trip is over 0.3 s, and 1.5 times a forwarder's | moves within 4 s. |
| Its path is so thin that messages queue | moves likewise. |
| The other way turns out as slow, as when all of a city's links are thin | goes back, and stays for two minutes unless its path is cut. |
| Its path has been sound again for 10 s | goes back, with no gap. That wait doubles, up to 5 minutes, each time the path fails within a minute. |
| Only one end can dial | is carried by a connection that that end makes. |
| Neither can | stays forwarded. Relay does not punch through NAT. |
| A worker's date is far ahead | opens all the same, since certificates are judged by its gateway's date. |

With the toy under 300 streams and no spares, a cut or flapping link or a new address left a longest gap of 0.8 to 1.6 s (`python -m experiments.wan_faults "link-*" address`,
on four cores of a Xeon Ice Lake). Speed then follows the longer trip. With all of a city's links at 0.25 Mbit/s, eight streams made 14 to 25 tokens a second, after a gap of 10 to 20 s, and 12 under `--tcp-only` (`thin-city --streams 8`).

Links that carry tokens move under `--tcp-only` too. Others that are on TCP alone are opened again by another path, after 5 s of silence. Traffic crosses at most one forwarder.
Fronts, etcd, and an agent's calls to its gateway are not forwarded, and a gateway whose address changes is not followed.

## Not done

- One forwarder at most. A gateway's links to later stages in a large pool, and those that copy pages, are plain TCP. They do not move, and are opened again after 5 s.
- Six workers forward for a whole pool. Many pairs behind NAT would load those, and a forwarder is chosen by its round trip, not by how busy it is.
- The simulator models the ways (`tools/simulator/network.py`), as it does parity, from seed 20,000,000 on. From 40,000,000 on it has long and thin routes and new addresses too, beside rings that shrink. It fetches no layers and has no dates, so full disks and clocks are left to real processes. The real code is tested on sockets.
- Fronts, etcd and the agents' calls are not forwarded. A gateway's own new address is not followed, and a gateway whose date is far ahead refuses every certificate.
