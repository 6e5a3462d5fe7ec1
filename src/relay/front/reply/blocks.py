"""An output's deltas, gathered into blocks: a run of reasoning, a run of text, or one tool call."""

from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import Literal, NamedTuple

from relay.front.tools.parts import Delta

BlockKind = Literal["reasoning", "text", "call"]


@dataclass(slots=True)
class Block:
    kind: BlockKind
    index: int  # Among the reply's blocks.
    call: int = 0  # Among the output's calls.
    name: str = ""  # Of the tool.
    is_finished: bool = False  # The model went on from it, or ended it.
    _content: bytearray = field(default_factory=bytearray)

    @property
    def content(self) -> str:
        """Its text, or a call's arguments."""
        return self._content.decode()

    @property
    def is_cut_call(self) -> bool:
        return self.kind == "call" and not self.is_finished


class Extent(NamedTuple):
    """How far some blocks had grown."""

    blocks: int = 0
    last_bytes: int = 0
    is_last_finished: bool = False


class Blocks:
    def __init__(self) -> None:
        self.all: list[Block] = []

    @property
    def current(self) -> Block | None:
        return self.all[-1] if self.all and not self.all[-1].is_finished else None

    @property
    def extent(self) -> Extent:
        return (
            Extent(len(self.all), len(self.all[-1]._content), self.all[-1].is_finished)
            if self.all
            else Extent()
        )

    def rewind(self, extent: Extent) -> None:
        del self.all[extent.blocks :]
        if self.all:
            del self.all[-1]._content[extent.last_bytes :]
            self.all[-1].is_finished = extent.is_last_finished

    def of(self, kind: BlockKind) -> list[Block]:
        return [block for block in self.all if block.kind == kind]

    def joined(self, kind: BlockKind) -> str:
        return "".join(block.content for block in self.of(kind))

    def finish_before(self, delta: Delta) -> Block | None:
        """Finishes and returns the current block, unless this delta goes on with it."""
        block = self.current
        if block is None or delta.kind == "arguments" or delta.kind == block.kind != "call":
            return None
        block.is_finished = True
        return block

    def begin_with(self, delta: Delta) -> Block | None:
        """Returns the block that this delta begins, if it does."""
        if self.current or delta.kind == "arguments" or delta.kind == "end":
            return None
        self.all.append(
            Block(delta.kind, len(self.all), delta.call, delta.text if delta.kind == "call" else "")
        )
        return self.current

    def append(self, delta: Delta) -> Block | None:
        """Returns the block whose content this delta adds to, if it does."""
        if (block := self.current) is None or delta.kind == "call":
            return None
        block._content += delta.text.encode()
        return block

    def extend(self, deltas: Iterable[Delta]) -> int:
        """Returns about how many bytes they took."""
        chars = 0
        for delta in deltas:
            last = self.all[-1] if self.all else None
            if last and last.kind == delta.kind != "call" and not last.is_finished:  # As nearly all do.
                last._content += delta.text.encode()
            else:
                self.finish_before(delta)
                self.begin_with(delta)
                self.append(delta)
            chars += len(delta.text)
        return chars
