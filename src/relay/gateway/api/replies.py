"""What every dialect's reply has to do: word the choices' pieces as events, or keep them for one body."""

import secrets
import time
from abc import ABC, abstractmethod
from collections.abc import Iterable, Sequence
from typing import Any, ClassVar

import msgspec

from relay.gateway.api.choice import Choice, Piece
from relay.gateway.api.order import Order
from relay.gateway.api.pacing import paced
from relay.gateway.api.served import ServedModel
from relay.gateway.errors import ApiError

Json = dict[str, Any]

encode = msgspec.json.Encoder().encode


def event(data: Json) -> bytes:
    return b"data: %b\n\n" % encode(data)


def named_event(data: Json) -> bytes:
    return b"event: %b\n%b" % (data["type"].encode(), event(data))


class Reply(ABC):
    id_prefix: ClassVar[str]

    def __init__(self, order: Order, choices: Sequence[Choice], model: ServedModel) -> None:
        self.id = f"{self.id_prefix}{secrets.token_hex(12)}"
        self.headers = {"x-request-id": self.id, "request-id": self.id}
        if order.wording.ignored:
            self.headers["x-relay-ignored"] = ", ".join(order.wording.ignored)
        self._created = int(time.time())
        self._order, self._choices, self._model = order, choices, model

    def first_events(self) -> bytes:
        return b""

    @abstractmethod
    def events(self, choice: Choice, piece: Piece) -> bytes:
        """An empty piece needs an event too: it keeps a stalled stream alive."""

    @abstractmethod
    def last_events(self) -> bytes: ...

    def error_events(self, error: ApiError, committed: Json) -> bytes:
        return event(self.error_body(error, committed))

    @abstractmethod
    def keep(self, choice: Choice, piece: Piece) -> int:
        """Note a piece for `whole`. Returns about how many bytes that took."""

    @abstractmethod
    def whole(self) -> Iterable[bytes]:
        """The body, in parts that each take little time to make."""

    def error_body(self, error: ApiError, committed: Json) -> Json:
        return error.body(committed)

    async def settle(self) -> None:
        """Work out, without haste, whatever the reply's end will need."""

    async def committed(self) -> Json:
        """What an error carries, so that its stream can be resumed."""
        prefixes = [
            msgspec.Raw(encode({"text": choice.output.text, "token_ids": choice.output.tokens}))
            async for choice in paced(self._choices, self._order.tenant)
        ]
        fields: Json = {"committed": prefixes[0], "seed": self._order.seeds[0]}
        fields["system_fingerprint"] = self._model.system_fingerprint
        if len(prefixes) > 1:
            fields["choices"] = [
                {"index": choice.index, "seed": choice.seed, "committed": prefixes[choice.index]}
                for choice in self._choices
            ]
        return fields

    @property
    def _cached_tokens(self) -> int:
        """Of the prompts. Each counts once, as its first choice found it."""
        return sum(choice.cached_tokens for choice in self._choices[:: len(self._order.seeds)])

    @property
    def _reasoning_tokens(self) -> int:
        return sum(choice.reasoning_tokens for choice in self._choices)

    @property
    def _output_tokens(self) -> int:
        return sum(len(choice.output.tokens) for choice in self._choices)
