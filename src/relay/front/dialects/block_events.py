"""What the Responses and Messages APIs have in common: one choice, sent as blocks that open, grow and close.

A call is sent only once it is whole. Clients would repair any part of one and run it, and they cannot join
the two halves of a block that a resumed stream would give them.
"""

from abc import abstractmethod
from collections.abc import Iterable, Iterator, Sequence

from relay.front.prompt.served_model import ModelFacts
from relay.front.reply.blocks import Block
from relay.front.reply.choice import Choice, Piece
from relay.front.reply.replies import Json, Reply, named_event
from relay.front.request.parsed_request import ParsedRequest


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
                yield from self._finished(block)
            if (block := self.blocks.begin_with(delta)) and block.kind != "call":
                yield from self._opened(block)
            if (block := self.blocks.append(delta)) and block.kind != "call":
                yield from self._grown(block, delta.text)
        if self._choice.finish_reason is not None and (block := self.blocks.current) and block.kind != "call":
            yield from self._closed(block)

    def _finished(self, block: Block) -> Iterator[Json]:
        if block.kind == "call":
            yield from self._opened(Block("call", block.index, block.call, block.name))
            yield from self._grown(block, block.content)
        yield from self._closed(block)

    @property
    def _shown_blocks(self) -> list[Block]:
        return [block for block in self.blocks.all if not block.is_cut_call]

    def _streamed_arguments(self, call: Block) -> str | None:
        return call.content if call.is_finished else None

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
