"""Calls with each parameter between tags."""

from relay.front.tools.parts import NotWhole, require
from relay.front.tools.readers.named import NamedReader
from relay.front.tools.scanner import Sink, Step
from relay.grammar.calls.formats import lines_of
from relay.grammar.calls.parameters import Parameter, has_enough, parameter_named
from relay.grammar.calls.values import as_json, escaped, is_string


class TagsReader(NamedReader):
    def _arguments(self, tool: str) -> Step[str | None]:
        scanner, marks = self._scanner, self._marks
        assert marks.parameter and marks.named is not None
        between = (yield from scanner.accept(*lines_of(marks.named))) or ""
        between += yield from scanner.spaces()
        if tool not in self._syntax.tools and (yield from scanner.peek()) != "<":
            return between  # It is prose about a tag.
        self._parts.begin_call(tool)
        declared, names = self._syntax.tools.get(tool, {}), list[str]()
        self._parts.arguments("{")
        while (yield from scanner.accept_after_spaces(marks.parameter[0])):
            name = yield from self._parameter_name()
            self._parts.arguments(f'{", " * bool(names)}"{escaped(name)}": ')
            yield from self._value(parameter_named(name, declared))
            names.append(name)
        yield from self._end_of_list(has_enough(names, declared))
        self._parts.arguments("}")
        return None

    def _end_of_list(self, is_enough: bool) -> Step[None]:
        """Without its closing tag, a list is whole only if what follows, or else its schema, shows that."""
        scanner, marks = self._scanner, self._marks
        yield from scanner.spaces()
        if not (mark := (yield from scanner.accept(*lines_of(marks.end_call)))):
            self._parts.slip()
            mark = yield from scanner.accept(*lines_of(marks.end, marks.call), *self._neighbours)
            require(mark or (is_enough and not (yield from scanner.peek())))
        scanner.put_back(mark or "")

    def _close(self) -> Step[None]:
        self._parts.close_call()
        yield from ()

    def _parameter_name(self) -> Step[str]:
        tags = self._marks.after_parameter_name
        name, mark = yield from self._scanner.text_until(f"\n<{tags[0][0]}")
        self._scanner.put_back(mark)
        for tag in tags:
            require((yield from self._scanner.accept_after_spaces(tag)))
        return name.strip()

    def _value(self, parameter: Parameter) -> Step[None]:
        """A string is passed on as it comes, since it may be a whole file.

        One that opens more parameters than it closes has run on into the next. Where that tag has no token,
        `flaw_in_form` finds this.
        """
        assert self._marks.parameter
        scanner, arguments, written = self._scanner, self._parts.arguments, list[str]()
        opening, before, closing, _ = self._marks.parameter
        if before.endswith("\n"):
            yield from scanner.accept("\n")
        start, is_streamed = scanner.place, parameter.types == {"string"}

        def take(text: str) -> None:
            written.append(text)
            arguments(escaped(text) * is_streamed)

        arguments('"' * is_streamed)
        yield from self._content(take)
        value = "".join(written)
        if scanner.has_token(opening) and is_string(value, parameter, self._marks):
            require(scanner.count(opening, value, start) <= scanner.count(closing.strip(), value, start))
        arguments('"' if is_streamed else as_json(value, parameter, self._marks))

    def _content(self, sink: Sink) -> Step[None]:
        """An XML file may hold the closing tag, so what follows that decides.

        But a tag that the value never opened may be its end with a slip after it, so the call is not whole.
        """
        assert self._marks.parameter
        scanner, after = self._scanner, self._marks.parameter[2]
        followers = [*self._marks.after_value, *self._neighbours]
        opening, unclosed = after.strip().replace("/", "").removesuffix(">"), 0
        while tag := (yield from scanner.until([after, after.strip(), opening], sink)):
            if tag == opening:
                sink(tag)
                unclosed += (yield from scanner.peek()) in " \t\r\n=>"
                continue
            spaces = yield from scanner.spaces()
            mark = yield from scanner.accept(*followers)
            is_over = mark or not (yield from scanner.peek())
            scanner.put_back(spaces + (mark or ""))
            if is_over:
                return
            require(unclosed > 0)
            unclosed -= 1
            sink(tag)
        raise NotWhole
