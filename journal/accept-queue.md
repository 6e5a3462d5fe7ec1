# An accept queue serves the living

**A TLS port now empties the kernel's queue, drops callers that have hung up or are late, and serves each address's newest first.
Behind a slow loop it goes on serving through a flood, and is whole the moment that the flood ends. It keeps nothing of a closed connection.**

## The problem

With 56 gateways and 700 workers, agents did not recover when their load had gone, and grew by 30 MB a minute.

An agent's port accepted four connections in each pass of its loop. The kernel keeps 4,096 more, strictly in order, and callers leave after 2 s.
Once the queue was 2 s long, every caller that was accepted had left, and had called again.

The door also lists each certificate's connections, to bound them. It removed closed ones only when the same name called again, which
a worker that has moved to another gateway never does.

## Figures

`python -m experiments.door`, on two virtual cores of a busy Xeon (Ice Lake, 2.8 GHz). Before is `1dd3a480`. Each figure is one run, unless a range is given.

`queue`: passes take 50 ms, and 150 call each second for 15 s, and then four.

| served | in each 5 s of the flood, of 750 | in each 5 s after it, of 20 |
|---|---|---|
| before, from one address | 17, 0, 0 | 0, 0, 13 |
| before, from 700 | 19, 0, 0 | 0, 0, 7 |
| now, from one address | 33, 38, 44 | 20, 20, 20 |
| now, from 700 | 37, 49, 35 | 20, 20, 20 |

The most is 50, since a handshake takes two turns and a pass has one. That limit stands.

`memory`: 3,000 callers each call once, under a name of their own. The server grew **from 53 to 191 MB before, and now to 57.** What remains is bounded caches, such as that of
certificates' names. An agent's connections had carried more, and each kept 0.43 MB where these kept 0.046.

`flood`: one address connects 12,000 to 17,000 times a second, for 8 s. Another has a link already, and makes ten new calls a second.

| accepting may take | the link's median trip | new calls served | most descriptors |
|---|---|---|---|
| four a pass (before) | 0.6 to 0.7 ms | all 78, in four runs | 284 |
| a fifth of the time, and then a rest | 24 ms | 29 of 63 | 276 |
| 5 ms a pass | 13 to 15 ms | all, in two runs | 277 |
| **a quarter of the time since it last ran, from 1 to 50 ms** | 3.0 to 3.7 ms | 305 of 307, in four runs | 276 |

So a flood costs a link 3 ms more than it did. At this rate the kernel's queue overflows under either design, and a call whose first packet is lost twice is too late.

## The design

- **A connection waits as a bare socket** (`transport/accepting.py`). Taking one and dropping another costs 78 µs, where a task with TLS cost 374. Its descriptor is closed at once, so the bound holds within a pass.
- **It asks for a turn only when its hello has come,** and leaves the queue if it hangs up, or after 2 s at an agent, 5 at a worker and 60 at the API.
- **When the places are full, the larger group gives one up:** the waiting, or the handshakes under way. Otherwise a fast flood would end every handshake before it could finish.
- **The door hears of each connection's end,** and forgets it.

## What lost

- **Accepting 4,096 a pass, with no other change,** served as many in `queue`. But a full queue would make 4,096 tasks in one pass, and hold their descriptors until a later one.
- **A rest for accepting** was our first guess, since handshakes have such a share. While it rests the kernel's queue fills, and that knows no addresses.
- **Strictly the newest, of any address.** One address that keeps a single call waiting is always the newest, and would shut out the rest. We saw this on paper, and did not measure it.
  So addresses still take turns. One whose newest has used a quarter of its time gives way, and among those the newest is first.

## Other queues

**The proxy of etcd's tunnel had the same fault.** It took one connection a pass, and etcd dials an absent member 50 times a second. A dial that etcd had given up still
cost a handshake, and its silence then counted against the peer, so that the next live dial was refused. It now shares the door's `Acceptor`, and shakes hands only for a dial that is still there.

**A front's plain HTTP port is unchanged.** It takes 32 connections a pass, in order. At 3.3 ms a request those fill 0.1 s, so its queue grows only while the front is out of processor, and
accepting more would only lengthen the passes that carry tokens. The cure there is to refuse new requests cheaply. We did not measure it. Its tables (`front/http/connections.py`) already forget a closed connection.
