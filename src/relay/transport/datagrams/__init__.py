"""Reliable frames over UDP with forward error correction, so that a lost packet costs no round trip.

Start at `link`. Frames are cut into numbered *blocks* (`lanes`), and each block into *shards*, one to a
packet, followed by Reed-Solomon parity shards (`parity`). `loss` chooses how much parity, and `congestion`
how fast to send. There are no sockets and no clock here. The reasons are in journal/lossy-links.md.
"""
