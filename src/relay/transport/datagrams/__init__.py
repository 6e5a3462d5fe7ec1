"""Frames over UDP, with parity, so that a lost packet costs no round trip. No sockets and no clock.

Start at `link.py`. Frames are cut into numbered *blocks* (`lanes.py`), and a block into *shards*, one a
packet, with parity shards after them (`parity.py`). The reasons are in journal/lossy-links.md.
"""
