# Checking real processes from outside

**The problem.** [The simulator](seeded-simulator.md) runs the protocol, but not the real sockets, threads, TLS and etcd
around it. And a benchmark that does not check its outputs can report the speed of a broken system.

**The choice.** `relay bench` and `python -m tools chaos` drive real processes over HTTP, and judge them only by what a client can
see. Both keep the same record of every request, and apply the same checks to it. Their client and checks were written
from the promises and the API, and share no code with Relay's own client.

## How they judge

- **One record serves for speed and for faults.** It holds the request, and every HTTP exchange that was made for it. So
  a benchmark cannot report a speed without the checks that a fault run gets, and a record made on other machines is
  judged by the same code.
- **Every output is compared with the unsplit model's.** That reference takes 5 to 6 core-minutes for 300 requests, so
  it is cached under the model's fingerprint. A long run goes round the same requests, under new tenants on every other
  lap; otherwise the prefix cache would make every recovery cheap.
- **The clients must not be the bottleneck,** so there is one process for each 400 streams. We tested them against
  servers that only write events (`experiments/client_capacity.py`), with 2,400 streams paced at 12.5 tokens a second,
  or 30,000 events a second in all. They measured a median of 12.50 and a slowest 1% of 12.47. The busiest of the six
  used 0.41 of a core (32 cores, at a load of 31).
- **A fault drill must prove that it happened.** It fails if its fault found no node, if no stream lived across the
  fault, or if the errors that it should provoke were never seen.
- **A broken connection is excused only if its own gateway was killed while it was open.** A graceful stop, a pause or a
  cut is no excuse.
- **An error on a resumed stream must carry the whole output so far,** the resumed tokens included. The API could also
  be read as "only what this response streamed", but a client could not resume from that.

## What they found

All these runs had 300 streams on [`harbourline`](README.md#the-setup-behind-the-figures), on 32 cores shared with other
work. None gave a wrong token.

- **Mirroring flooded its own link,** which the simulator had not shown. After a failover, each stage resent its whole
  KV cache to its standby at 3 MB a step, with no flow control. The link reached its bound and was dropped, which
  restarted the mirroring, 24 times in one run. The longest waits for a token were 2.69 s with the last stage killed,
  and 3.29 s with the first stage paused (at loads of 57 and 49). We made pages wait while the link is backed up, and
  for two seconds after a repair. That gave 1.90 s and 2.02 s (at 54 and 56).
- **Streams that had recovered starved those that had not.** Without a standby, the last stream resumed in 12 to 15 s
  before we had trained drafters (at loads of 27 to 50), and in 19 to 48 s with them (48 to 78). The record showed why:
  as output climbed back, resumptions fell from about 15 a second to 4. The load and the drafters rose together, so we
  do not know their shares of the blame. The first stage now keeps most of each step for stalled streams.
- **Two forged messages got through.** A plan with impossible layers ended a worker, and a token outside the vocabulary
  raised an exception in the gateway. Both are now refused on arrival. We then tampered with one field at a time of true
  messages in a simulated ring. About 160,000 of those were accepted over 3,800 seeds, and none raised an exception in a
  stage.

## What one machine does not show

Under `relay up`, etcd's members talk to each other directly, and not through the link emulator. So on real machines
each write of a new plan takes about one round trip between cities longer. Also, a killed process's sockets close at
once, and those of a machine that loses power do not. The `pause` and `cut` faults stand in for that.

## The independent check

Our own checks share our blind spots. So someone who wrote none of the code listed every promise in the documents, and
checked each under faults with a client of their own. [The promises](../docs/guarantees.md) has the latest run. The first
run found no wrong token, but three broken promises:

- A request whose `n` choices were too large for a ring only when taken together got a 429, which invites a retry, and
  not a 400. Fixed.
- After a power cut, two gateways that came back on old disks admitted a machine with a revoked token.
  [Fixed](embedded-etcd.md#the-roster-is-not-in-etcd).
- The first machine could not return on an empty disk with a token made before the other gateways had joined. We
  narrowed the promise, and did not fix it.

Two other checks were corrected after they failed, since they asked for more than is promised. Spares may start up to 30
s after `/health` is 200, and a `text/plain` request must be refused only if it has an `Origin`, as a browser's does.

## An hour of random faults

Once rings had twins, `python -m tools chaos` lacked the faults that twins were built for. It now also hangs a stage's computing
thread, makes a stage limp in three ways, and stops or cuts off a whole city's workers. We ran it for an hour, at the
parent of commit 6e305ee:

    python -m tools chaos --minutes 60 --seed 1 --streams 30 --threads 1 --standby --profile lossy

Through 225 faults of 13 kinds, 5,249 requests got 2,548,235 tokens, and no promise was broken. This was 30 streams and
not 300, on a machine busy with other work, so it says nothing of how long a fault stalls a stream.

## The second audit

A later audit started afresh, with a new client and judge, and read the newest changes to decide where to look. It found
no wrong token, but five broken promises:

- A gateway that started while etcd was down took connections and never answered them. It now refuses them.
- An older version's `relay join` was admitted, and then waited for ever on a route that had been renamed. It is now
  refused before admission, in words.
- Among three rings, lost streams waited at the gateway while any tenant kept the queues long, so one tenant's flood
  stalled another's streams for 35 s. Rings now give them a share of their time, which made that 14 to 21 s.
- Without a twin, a stage that can send but not receive is replaced after 11 s, and not 1. We narrowed the promise.
- A request with `prompt_logprobs` cannot be resumed. We narrowed that promise too: a client must ask afresh.

Two of the audit's own checks were wrong, and were corrected after they failed. One expected gateways on loopback to ask
for keys, and one started workers with SIGINT ignored.

Its last run shared the machine with other measurements, and got half the cores that it needed. That tested tokens
through far more repairs than planned, and times not at all.
