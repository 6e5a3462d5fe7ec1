# S4: A spare evicted a healthy stage and took its place, with 2 MB of UDP

State: mended. A node with no part in a worker's ring gets a tenth of its event loop's time.

## How it showed

The spare sent blocks that were nearly all parity. The stage inverted a matrix for each, its heartbeats stopped, and the
planner gave its place to the spare.

## Cause

Only the bytes that such a caller made a node hold were bounded. Parity and small frames cost time, and hold nothing.

## Fix

Such a peer is *paced* (`transport/connection.py`), whichever side dialled. The processor time that it causes is charged to
its name, so a new connection brings no new allowance. Its stream is read 4 KB at a time, and waits while it is overdrawn.
Its datagrams are taken singly, and dropped while it is overdrawn, which the link treats as loss. Frames saved up behind a
missing block would all come at once, so more than 2,048 of them end the link. A stage's own spare is paced too.

Not charged: TLS records that carry no data, of which a pass reads a bounded number, and what a stage's computing thread
does with its own spare's lists of pages. Each name has its own share, so whoever holds a token can take several.

## Test

`tests/transport/test_floods.py`.

## Cost

Two readings of the clock for each packet from a paced peer. Stages and gateways are not paced.

## Attempts to break it

Only read. Nothing was found.
