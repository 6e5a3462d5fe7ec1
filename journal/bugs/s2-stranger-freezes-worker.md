# S2: A stranger with no certificate froze any worker through its TCP port

State: mended. At every TLS port, strangers take turns within a fixed share of the event loop's time.

## How it showed

A hundred connections each ended their handshake at the same moment, with a chain of 95 KB. The stage's heartbeats stopped
for seconds, and it was replaced.

## Cause

The door bounded strangers' connections, and not their work. OpenSSL parses a whole chain before it refuses it, and every
connection that was ready ran in the same pass of the loop.

## Fix

A cap on bytes alone would leave 256 handshakes in one pass, and a caller can also choose a dear key exchange. So
`transport/strangers.py` stands between the socket and TLS. It reads 2 KB, and passes that on in the caller's turn. One turn
runs in a pass, addresses take turns equally, and the processor time of each is charged to the port's share. A handshake
may take 12 KB. A caller of the registrar that shows no certificate stays in the queue, and may send 64 KB. Once a caller
is known, TLS has the socket to itself, so links cost what they did.

The HTTPS API now has the same door, which also counts its connections from the moment that they are accepted.

Accepting a connection is not charged, as the kernel's queue knows no fairness. It is one to a pass at a node's port.

## Test

`tests/transport/test_door.py`, on both event loops.

## Cost

A flood from the address of a true peer delays that peer's new links. Past a burst of 50 ms, honest handshakes too get
only the share: some hundreds a second. A certificate chain of more than about 10 KB is refused.

## Attempts to break it

Hellos padded to 8 KB, four times one with a post-quantum key share, were taken with a large body close behind.

A burst of 1,000 honest HTTPS clients, with a 4,096-bit RSA key on a busy machine, **all failed**, and had all been served before.
Each one's second turn came after everyone's first, and so after the handshake's 10 s. The API now allows 60 s, as it used to.
Such a burst still takes about twice as long as it did, since it has half of the time.
