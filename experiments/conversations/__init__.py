"""Agents' long conversations on many rings: what they compute again, and what a turn costs a gateway."""
