"""Framed, mutually authenticated connections between nodes."""
