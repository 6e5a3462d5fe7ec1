"""Whole replies with calls: where each may begin, and what may follow it.

What must always hold: unless a call is forced, no model is driven to a tool's name. So an example that it
quotes cannot become the call of a real tool.
"""

from abc import ABC, abstractmethod
from functools import cached_property

from relay.grammar.calls.formats import MARKS, NOT_PROSE, PYTHON_TAG, SEPARATORS, CallFormat, lines_of
from relay.grammar.calls.heads import Heads
from relay.grammar.calls.pieces import (
    BLANK_END,
    NOTHING,
    SPACES,
    Decided,
    Gap,
    Later,
    Quoted,
    Rare,
    either,
    marked,
    rare,
)
from relay.grammar.calls.prose import Prose
from relay.grammar.states import Literal, State, read


class _Calls(ABC):
    """What the three kinds of reply share: the way from one call's arguments to whatever follows it."""

    def __init__(self, form: CallFormat, heads: Heads, *, is_single: bool) -> None:
        self._form, self._marks, self._heads, self._is_single = form, MARKS[form], heads, is_single

    @abstractmethod
    def _head(self, then: State) -> State:
        """A call's name and arguments."""

    @abstractmethod
    def _between_calls(self) -> State:
        """After a call's closing mark."""

    @abstractmethod
    def _without_closing_mark(self) -> State:
        """Where that mark is left out, or the format has none."""

    def _call(self) -> State:
        """From the end of its opening marks."""
        in_list = rare("[", Gap(self._head(self._in_list))) if self._form is CallFormat.TAGGED_JSON else None
        return either(self._head(self._after_arguments), in_list)

    @cached_property
    def _after_arguments(self) -> State:
        def made() -> State:
            neighbour = self._neighbour(self._after_arguments)
            if not self._marks.parameter:
                return either(self._closing(self._closing_marks), neighbour)
            first, newline, rest = self._marks.end_call.partition("\n")
            return either(Literal(first.encode(), self._closing(newline + rest)), neighbour)

        return Later(made)

    @cached_property
    def _in_list(self) -> State:
        """After a call in a list, inside one tag."""
        return Later(
            lambda: either(Gap(Literal(b"]", self._after_arguments)), self._neighbour(self._in_list))
        )

    @property
    def _closing_marks(self) -> str:
        return self._marks.end if self._form is CallFormat.MISTRAL_LIST else self._marks.end_call

    def _closing(self, marks: str) -> State:
        if not marks.strip():
            return self._without_closing_mark()
        closing = marked(marks, self._between_calls())
        return either(closing if marks[0] == "\n" else Gap(closing), Rare(self._without_closing_mark(), 2))

    def _neighbour(self, then: State) -> State | None:
        """Another call inside the same marks. It is tentative until it has named a tool."""
        marks = self._marks
        if (
            self._is_single
            or self._form is CallFormat.HARMONY
            or not (marks.named is None or marks.after_name)
        ):
            return None
        call = self._heads.watched(then)
        if self._form is CallFormat.TAGGED_JSON and then is not self._in_list:
            call = either(call, Literal(b"[", Gap(self._heads.watched(self._in_list))))
        call = Gap(call)
        return Rare(Gap(either(call, *(Literal(each.encode(), call) for each in SEPARATORS))))

    def _opened(self, call: State) -> State:
        """With its opening marks, from the first. It may also begin at a later one."""
        marks = self._marks
        if self._form is CallFormat.BARE_JSON:
            return either(Gap(call), Rare(Literal(PYTHON_TAG.encode(), Gap(call)), len(PYTHON_TAG)))
        if self._form is CallFormat.MISTRAL_LIST:
            return Gap(marked(marks.opening[0], Gap(either(Literal(b"[", Gap(call)), Rare(call, 1)))))
        whole = marks.begin + marks.call
        later = [whole[whole.index(line) :] for line in marks.opening[1:]]
        later += [f"<|channel|>analysis {marks.call}"] * (self._form is CallFormat.HARMONY)
        return either(Gap(marked(whole, call)), *(rare(each, call) for each in later))


class ForcedCalls(_Calls):
    """Calls, and nothing else."""

    def start(self) -> State:
        return self._opened(self._call())

    def _head(self, then: State) -> State:
        return self._heads.driven(then)

    def _between_calls(self) -> State:
        marks = self._marks
        if self._form is CallFormat.MISTRAL_LIST:
            return BLANK_END
        ending = either(Gap(marked(marks.end, BLANK_END)), Rare(BLANK_END)) if marks.end else BLANK_END
        if self._is_single or marks.between is None:
            return ending
        call = Later(self._call)
        later = (rare(marks.call[marks.call.index(line) :], call) for line in lines_of(marks.call)[1:])
        return either(
            ending, self._further(either(Gap(marked(marks.call, call), marks.between.encode()), *later))
        )

    def _without_closing_mark(self) -> State:
        return self._between_calls()

    def _further(self, call: State) -> State:
        """No model is driven to one more call: it may only have meant one more parameter."""
        return Rare(call, 2)


class CallsForAnswer(ForcedCalls):
    """Calls and nothing else, which the model may make in place of an answer.

    Each is tentative until it has named a tool.
    """

    def start(self) -> State:
        return Rare(super().start())

    def _head(self, then: State) -> State:
        return self._heads.watched(then)

    def _further(self, call: State) -> State:
        return Rare(call)


class OptionalCalls(_Calls):
    """Any text, but a call of one of the tools is valid from where it can be nothing else."""

    def __init__(self, form: CallFormat, heads: Heads) -> None:
        super().__init__(form, heads, is_single=False)

    def start(self, *others: State) -> State:
        """The `others` are watched for too, at the very start."""
        whole_reply = [self._opened(self._call())] if self._form is CallFormat.BARE_JSON else []
        return Prose(self._opening, [*others, *whole_reply])

    @cached_property
    def _opening(self) -> State:
        """The last of a call's opening marks, since the parser needs no other."""
        if self._form is CallFormat.BARE_JSON:
            return NOTHING
        call = self._call()
        if self._form is CallFormat.MISTRAL_LIST:
            call = Gap(either(Literal(b"[", Gap(call)), call))
        mark = self._marks.opening[-1]
        opening = Literal(mark.encode(), marked(self._marks.call.partition(mark)[2], call))
        return either(opening, self._quoted_call()) if self._marks.quoted_whole else opening

    def _quoted_call(self) -> State:
        """Prose in which no call begins, until the quote closes or the model writes the opening tag."""
        assert self._marks.quoted_whole
        opening, closing = self._marks.quoted_whole
        prose = Decided(Prose(Later(lambda: self._opening)))
        return Quoted(
            opening, Decided(Prose(either(Literal(opening.encode(), prose), Quoted(closing, prose))))
        )

    def _head(self, then: State) -> State:
        return self._heads.watched(then)

    def _between_calls(self) -> State:
        return Prose(self._opening)

    def _without_closing_mark(self) -> State:
        """The parser takes another mark, or the end of the output. After JSON, prose needs its own line."""
        marks, prose = self._marks, self._between_calls()
        if marks.parameter:
            return prose
        lines = lines_of(marks.end, marks.call) if marks.call else []
        following = (rare(line, read(prose, line.encode()) or prose) for line in lines)
        return either(BLANK_END, _NewLine(prose), *following)


class _NewLine(State):
    """White space with a newline in it, and then prose."""

    is_settled = False

    def __init__(self, then: State, has_newline: bool = False) -> None:
        self._then, self._has_newline = then, has_newline

    def step(self, byte: int, canonical: bool) -> State | None:
        if byte in SPACES:
            return _NewLine(self._then, self._has_newline or byte == ord("\n"))
        return self._then if self._has_newline and chr(byte) not in NOT_PROSE and not canonical else None
