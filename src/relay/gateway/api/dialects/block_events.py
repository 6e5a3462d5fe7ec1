"""What the Responses and Messages APIs have in common: one choice, sent as blocks that open, grow and close.

Their clients cannot join two halves of a block. So a stream that resumes inside a call sends that call whole.
"""

from abc import abstractmethod
from collections.abc import Iterable, Iterator, Sequence

from relay.gateway.api.blocks import Block
from relay.gateway.api.choice import Choice, Piece
from relay.gateway.api.parsed_request import ParsedRequest
from relay.gateway.api.replies import Json, Reply, named_event
from relay.gateway.api.served_model import ModelFacts


class BlockReply(Reply):
    def __init__(self, request: ParsedRequest, choices: Sequence[Choice], model: ModelFacts) -> None:
        super().__init__(request, choices, model)
        (self._choice,) = choices

    def events(self, choice: Choice, piece: Piece) -> bytes:
        if not piece.tokens and choice.finish_reason is None and not piece.deltas:
            return self._encode([self._keep_alive()])
        return self._encode(self._changes(piece))

    def keep(self, choice: Choice, piece: Piece) -> int:
        return self.blocks.extend(piece.deltas)

    def _changes(self, piece: Piece) -> Iterator[Json]:
        for delta in piece.deltas:
            if block := self.blocks.finish_before(delta):
                yield from self._closed(block)
            if block := self.blocks.begin_with(delta):
                yield from self._opened(block)
            if block := self.blocks.append(delta):
                yield from self._grown(block, delta.text)
        if self._choice.finish_reason is not None and (block := self.blocks.current):
            yield from self._closed(block)

    def _encode(self, events: Iterable[Json]) -> bytes:
        return b"".join(map(named_event, events))

    @abstractmethod
    def _keep_alive(self) -> Json: ...

    @abstractmethod
    def _opened(self, block: Block) -> Iterable[Json]: ...

    @abstractmethod
    def _grown(self, block: Block, text: str) -> Iterable[Json]: ...

    @abstractmethod
    def _closed(self, block: Block) -> Iterable[Json]: ...
