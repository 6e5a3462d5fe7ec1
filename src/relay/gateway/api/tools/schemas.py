"""Moved to `relay.grammar.calls.parameters`."""

from relay.grammar.calls.parameters import properties

__all__ = ["properties"]
