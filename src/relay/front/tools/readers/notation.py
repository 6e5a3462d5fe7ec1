"""Gemma 4's calls, whose arguments become JSON as they come."""

from relay.front.tools.parts import NotWhole
from relay.front.tools.readers.named import NamedReader
from relay.front.tools.scanner import Step
from relay.grammar.calls.notation import Notation


class NotationReader(NamedReader):
    def _json_arguments(self, name: str) -> Step[None]:
        self._parts.begin_call(name)
        notation = Notation()
        while (char := (yield from self._scanner.next())) and (notation.brackets or char == "{"):
            text = b""
            for byte in char.encode():
                if (found := notation.step(byte)) is None:
                    raise NotWhole
                notation, text = found[0], text + found[1]
            self._parts.arguments(text.decode())
            if not notation.brackets:
                return
        raise NotWhole
