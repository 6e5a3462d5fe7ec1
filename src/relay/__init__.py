"""Relay: one language model, pipelined across cities, and made fast by speculative decoding."""
