"""Framed, mutually authenticated connections between nodes, which keep their speed when packets are lost."""
