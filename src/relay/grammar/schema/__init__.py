"""JSON under a schema. What must always hold: every valid document can be read.

A keyword that cannot be followed a byte at a time is passed over, and left to the check of the finished
answer. So a gap here is an explicit error, and never another value. docs/api.md lists the few exceptions.
"""

from relay.grammar.schema.document import Schema
from relay.grammar.schema.members import Bare, Member, Members

__all__ = ["Bare", "Member", "Members", "Schema"]
