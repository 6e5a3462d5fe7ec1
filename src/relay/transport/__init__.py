"""Framed, mutually authenticated connections between nodes, which keep their speed when packets are lost.

Start at `connection`. Every connection is a TLS stream over TCP. Where UDP gets through, its frames travel
instead by the protocol in `datagrams`, with forward error correction. `link_shell` does that protocol's I/O.
"""
