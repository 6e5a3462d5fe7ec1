"""What a request's output must follow, as it travels to the ring."""

from msgspec import Struct


class Grammar(Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    """If it has both parts, the output may follow either."""

    form: bytes = b""  # For the recognizer: JSON under a schema, or tool calls.
    lark: str = ""  # For llguidance.

    @property
    def size_bytes(self) -> int:
        return len(self.form) + len(self.lark.encode())
