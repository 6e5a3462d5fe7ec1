"""Relay: one language model, split across cities, made fast by drafting ahead."""
