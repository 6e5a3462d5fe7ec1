"""Calls whose name follows their opening mark, with their arguments in JSON."""

import re
from functools import cached_property

from relay.front.tools.parts import require
from relay.front.tools.readers.reader import MarkedReader
from relay.front.tools.scanner import Step
from relay.grammar.calls.formats import lines_of

_TOOL_NAME = re.compile(r"[\w.:/-]+")
_CALL_NUMBER = re.compile(r":\d*$")  # A tool's name may have colons of its own.


class NamedReader(MarkedReader):
    def _calls(self) -> Step[str | None]:
        if (unused := (yield from self._call())) is not None:
            return unused
        while (yield from self._has_neighbour(*self._neighbours)):
            self._parts.slip()
            self._parts.close_call()
            require((yield from self._call()) is None)
        yield from self._close()
        return None

    @cached_property
    def _neighbours(self) -> list[str]:
        return self._marks.neighbours(self._syntax.tools)

    def _call(self) -> Step[str | None]:
        """If it turns out to be no call, returns the text that it took."""
        marks = self._marks
        name, closing = yield from self._scanner.text_until(marks.name_ends)
        self._scanner.put_back(closing)
        tool = name.strip().removeprefix(marks.namespace)
        tool = _CALL_NUMBER.sub("", tool) if marks.is_numbered else tool
        if not closing or not _TOOL_NAME.fullmatch(tool):
            return name
        unused = yield from self._arguments(tool)
        return None if unused is None else name + unused

    def _arguments(self, tool: str) -> Step[str | None]:
        # This may hold the model's own id for the call, but nothing of its arguments, or of the next call.
        between, mark = yield from self._scanner.text_until(["{", '"', *lines_of(self._marks.call)])
        self._scanner.put_back(mark)
        if mark != "{" and tool not in self._syntax.tools:
            return between
        yield from self._json_arguments(tool)
        return None

    def _close(self) -> Step[None]:
        marks = self._marks
        yield from self._end_json_call(*lines_of(marks.end_call, marks.end, marks.call))
