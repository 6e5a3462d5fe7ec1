"""Messages that decode, yet that no correct node would send. They are drawn from the types themselves.

Most numbers are tiny, so that sequences, epochs and slots often collide and a message gets past the
first checks. The rest sit on the edges of their ranges.
"""

import functools
import math
import random
from collections.abc import Mapping, Sequence
from typing import Any, TypeVar

from msgspec import Struct, inspect
from msgspec.structs import replace

EDGE_SHARE = 0.04
HINT_SHARE = 0.9
DEFAULT_SHARE = 0.5
DEEPER_SHARE = 0.8
NUDGE_SHARE = 0.7
NUDGES = (-16, -2, -1, 1, 2, 16, 200)
SMALL = (0, 0, 0, 1, 1, 1, 2, 2, 3, 4, 5, 16)
LENGTHS = (0, 1, 1, 1, 2, 2, 3, 5)
EDGE_INTS = (-(2**63), -1, 17, 4095, 4096, 8191, 8192, 2**31 - 1, 2**63 - 1, 2**64 - 1)
EDGE_FLOATS = (-math.inf, -1.0, 1e-320, 1e12, 1e308, math.inf, math.nan)

Message = TypeVar("Message", bound=Struct)

_type_info = functools.cache(inspect.type_info)


def _holds_structs(value: object) -> bool:
    return isinstance(value[0] if isinstance(value, tuple) and value else value, Struct)


class Forger:
    def __init__(self, seed: int, hints: Mapping[str, Sequence[object]]) -> None:
        """`hints` are values that fields of those names will mostly take, such as the real generation."""
        self.chance = random.Random(seed)
        self.hints = dict(hints)

    def forge(self, *kinds: type) -> Any:
        return self._draw(_type_info(self.chance.choice(kinds)))

    def tamper(self, message: Message) -> Message:
        """A true message with one field, however deep, a little off or drawn afresh."""
        kind = _type_info(type(message))
        assert isinstance(kind, inspect.StructType)
        nested = [field for field in kind.fields if _holds_structs(getattr(message, field.name))]
        field = self.chance.choice(nested if nested and self.chance.random() < DEEPER_SHARE else kind.fields)
        value = getattr(message, field.name)
        if isinstance(value, Struct):
            value = self.tamper(value)
        elif _holds_structs(value):
            at = self.chance.randrange(len(value))
            value = (*value[:at], self.tamper(value[at]), *value[at + 1 :])
        elif isinstance(field.type, inspect.IntType) and self.chance.random() < NUDGE_SHARE:
            value = max(value + self.chance.choice(NUDGES), 0)
        else:
            value = self._draw(field.type)
        return replace(message, **{field.name: value})

    def garble(self, frame: bytes) -> bytes:
        """Noise, or this frame cut short or with a byte changed."""
        at = self.chance.randrange(len(frame))
        changed = frame[:at] + self.chance.randbytes(1) + frame[at + 1 :]
        return self.chance.choice([self.chance.randbytes(at), frame[:at], changed])

    def _draw(self, kind: inspect.Type) -> Any:
        match kind:
            case inspect.StructType():
                fields = [f for f in kind.fields if f.required or self._sets(f)]
                return kind.cls(**{field.name: self._field(field) for field in fields})
            case inspect.UnionType():
                return self._draw(self.chance.choice(kind.types))
            case inspect.TupleType():
                return tuple(map(self._draw, kind.item_types))
            case inspect.CollectionType():
                return tuple(self._draw(kind.item_type) for _ in range(self.chance.choice(LENGTHS)))
            case inspect.IntType():
                return self._number(kind, SMALL, EDGE_INTS)
            case inspect.FloatType():
                return self._number(kind, (0.0, 0.001, 0.5, 1.0), EDGE_FLOATS)
            case inspect.LiteralType():
                return self.chance.choice(kind.values)
        plain: dict[type, Sequence[object]] = {
            inspect.BoolType: (False, True),
            inspect.NoneType: (None,),
            inspect.StrType: ("", "a", "127.0.0.1:1", "\0"),
            inspect.BytesType: (b"", b"a", bytes(16), b"\xff" * 512),
        }
        return self.chance.choice(plain[type(kind)])

    def _sets(self, field: inspect.Field) -> bool:
        return field.name in self.hints or self.chance.random() > DEFAULT_SHARE

    def _field(self, field: inspect.Field) -> object:
        if self.hints.get(field.name) and self.chance.random() < HINT_SHARE:
            return self.chance.choice(self.hints[field.name])
        return self._draw(field.type)

    def _number(
        self, kind: inspect.IntType | inspect.FloatType, usual: Sequence[float], edges: Sequence[float]
    ) -> float:
        value = self.chance.choice(edges if self.chance.random() < EDGE_SHARE else usual)
        most = kind.le if kind.lt is None else kind.lt - 1
        if kind.ge is not None and not value >= kind.ge:
            return kind.ge
        return most if most is not None and value > most else value
