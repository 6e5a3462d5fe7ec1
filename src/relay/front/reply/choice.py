"""One of a request's `n` outputs: its job, and the text and tool calls that its tokens have made so far.

How an output ends is decided here, for every dialect. It has a `finish_reason` only if each of its calls, or
its JSON, is whole and passed its checks, or if a limit that the request set cut it. Any other end is an
`error`.
"""

import codecs
import hashlib
import re
from collections.abc import Iterable, Iterator, Sequence
from itertools import islice, product, takewhile, zip_longest
from typing import NamedTuple

from msgspec.structs import replace

from relay.backend.interface import Logprobs
from relay.fields import offsets_within
from relay.front.prompt.served_model import ModelFacts
from relay.front.reply.blocks import Blocks
from relay.front.reply.detokenizer import Detokenizer, FinishReason
from relay.front.reply.text_tokens import TextTokens
from relay.front.request.parsed_request import ParsedRequest, Prompt
from relay.front.tools.checks import SchemaCheck, flaw_in_form, flaw_in_name, schema_question
from relay.front.tools.parser import OutputParser
from relay.front.tools.parts import Delta, Parts, joined
from relay.front.tools.syntax import Syntax
from relay.gateway.errors import ApiError, invalid_output, invalid_tool_call
from relay.gateway.interface import Progress
from relay.ring.messages import TraceEvent

PIECE_TOKENS = 16  # With twenty log-probabilities each, about a millisecond of work.
_IN_A_NUMBER = re.compile(r"\s*+[-+.0-9eE]++")


class Piece(NamedTuple):
    """What a few new tokens add to a choice."""

    tokens: Sequence[int]
    deltas: Sequence[Delta]
    offsets: Sequence[int]  # Where in the whole text each token begins.
    logprobs: Sequence[Logprobs | None]  # None for a prompt's first token.
    trace: Sequence[TraceEvent]
    is_prompt: bool = False  # It only reports on tokens of the prompt.
    steered: Sequence[int] = ()  # The offsets in the output of those that Relay chose.

    @classmethod
    def of_text(cls, tokens: Sequence[int], text: str) -> "Piece":
        return cls(tokens, [Delta("text", text)] if text else [], (), (), ())

    @property
    def text(self) -> str:
        return "".join(delta.text for delta in self.deltas if delta.kind == "text")


class Choice:
    def __init__(
        self, index: int, seed: int, prompt: Prompt, request: ParsedRequest, model: ModelFacts
    ) -> None:
        self.index = index
        self.seed = seed  # A request for one choice with this seed gives the same output.
        self.job = replace(prompt.job, sampling=replace(prompt.job.sampling, seed=seed % 2**64))
        token_bytes = model.plain_token_bytes if request.options.skip_special_tokens else model.token_bytes
        self._token_bytes = model.token_bytes
        self.output = Detokenizer(token_bytes, prompt.stop_criteria, model.token_bytes)
        self.input_tokens = len(prompt.job.prompt) + len(request.resumed)
        self.cached_tokens = self.reasoning_tokens = 0
        self.error: ApiError | None = None
        # What the client has, or is about to be sent: so many tokens, and all that they released.
        self.committed_tokens, self.committed_blocks = 0, Blocks()
        self.steered: list[int] = []  # The offsets of those tokens that Relay chose, from this request on.
        self.streamed_scores = request.scored_tokens  # Likewise, for so many of the prompt's tokens.
        self._unchecked: list[int] = []  # Finished calls that have yet to be held to their schemas.
        self._held: list[Delta] = []  # All from the first call's last brace on, until the output has ended.
        self._replayed: Sequence[Delta] = ()  # Those, if it ended among the tokens that were resumed.
        self._declined: Piece | None = None  # It has been read, and has yet to be taken.
        self._answer_schema = request.answer_schema  # Until the answer has been held to it.
        self._end_tokens = model.end_tokens
        self._is_cut = False  # One of the request's own stops left a part of a call, or of a number.
        self._syntax = request.syntax or Syntax()
        self._parser = OutputParser(request.syntax, model.tags.values()) if request.syntax else None
        self._tags = model.tags
        self.text_tokens = TextTokens() if request.options.scores_text else None
        is_reported_on = self.text_tokens or self.job.trace or self.job.sampling.logprobs is not None
        self._has_only_text = not (self._parser or is_reported_on or self.output.has_stop_strings)
        self._call_salt = request.call_salt
        self._echo = prompt.echo
        # The echoed prompt, or the start of a tool call that a resumed stream was in. It waits for a token,
        # so that the tokens which a client has say whether it has this too.
        self.lead = [Delta("text", prompt.echo)] if prompt.echo and not request.resumed else []

    @property
    def finish_reason(self) -> FinishReason | None:
        if self.error:
            return None
        if self._is_cut:
            return "length"  # The only word for an incomplete output that every dialect has.
        return self.output.finish_reason or ("stop" if self._parser and self._parser.is_done else None)

    @property
    def has_ended(self) -> bool:
        return bool(self.error or self.finish_reason)

    @property
    def is_bare(self) -> bool:
        """Its next tokens give their own text, and nothing else."""
        return self._has_only_text and not self.lead

    @property
    def committed_text(self) -> str:
        return self._echo + self.committed_blocks.joined("text") if self.committed_tokens else ""

    @property
    def calls(self) -> int:
        """How many tool calls it has begun."""
        return self._parser.parts.calls if self._parser else 0

    def call_id(self, call: int) -> str:
        """A function of the request, so that a resumed stream names its calls as the broken one did."""
        return hashlib.sha256(b"%b/%d/%d" % (self._call_salt, self.job.sampling.seed, call)).hexdigest()[:24]

    def take(self, progress: Progress) -> Piece:
        """Detokenize and parse new tokens. Any past the choice's end are dropped. See `checked` too."""
        piece, self._declined = self._declined or self._read(progress), None
        return piece if self._needs_check else self._commit(piece)

    def take_if_text(self, progress: Progress) -> str | None:
        """`take`, if the piece would have only these tokens and some text. Otherwise it takes nothing."""
        if not self.is_bare or progress.steered or progress.is_out_of_room:
            return None
        if (text := self.output.take_all(progress.tokens)) is not None:
            self.committed_tokens += len(progress.tokens)
        if text:
            self.committed_blocks.extend([Delta("text", text)])
        return text

    def take_if_plain(self, progress: Progress) -> Piece | None:
        """`take`, unless they end the choice or need a check. Then the next call must `take` the same."""
        piece = self._read(progress)
        if self._unchecked or self.has_ended:
            self._declined = piece
            return None
        return self._commit(piece)

    async def checked(self, piece: Piece, check: SchemaCheck) -> Piece:
        """What may be sent of the piece just taken, once what it finishes has been held to its schema."""
        if not self._needs_check:
            return piece
        for number in self._unchecked:
            assert self._parser
            call = self._parser.parts.finished[number]
            if flaw := await check(schema_question(call.arguments, self._syntax.schemas[call.name])):
                piece = piece._replace(deltas=self._reject(number, flaw, piece.deltas))
                break
        else:
            self.committed_blocks.extend(self._replayed)
        self._unchecked.clear()
        if self._answer_schema and self._has_answered:
            answer = self.committed_blocks.joined("text") + piece.text
            question = schema_question(answer, self._answer_schema, may_be_cut=not self._is_end_of_turn)
            if flaw := await check(question):
                self._is_cut = self._has_stopped_in_a_number(answer)
                self.error = None if self._is_cut else invalid_output(flaw)
            self._answer_schema = None
        return self._commit(piece)

    def _has_stopped_in_a_number(self, answer: str) -> bool:
        """A bare number is the one document whose beginning reads as a whole one."""
        return not self._is_end_of_turn and bool(_IN_A_NUMBER.fullmatch(answer + self.output.cut_off[:1]))

    @property
    def _needs_check(self) -> bool:
        return bool(self._unchecked or (self._answer_schema and self._has_answered))

    @property
    def _has_answered(self) -> bool:
        """Also if one of the request's own stops came, since that may have followed a whole answer."""
        return self.finish_reason == "stop" and not self.calls

    @property
    def _is_end_of_turn(self) -> bool:
        """The model ended the output, and not one of the request's own stops."""
        has_stopped = self.output.finish_reason == "stop" and self.output.stop_string is None
        return has_stopped and self.output.tokens[-1] in self._end_tokens

    def scored_prompt(self, logprobs: Sequence[Logprobs]) -> Iterator[Piece]:
        scored = list(zip(self.job.prompt, [None, *logprobs], strict=False))
        offsets = _offsets_in(self._echo, (self._token_bytes[token] for token in self.job.prompt))
        offsets = islice(offsets, self.streamed_scores, None)
        for start in range(self.streamed_scores, len(scored), PIECE_TOKENS):
            tokens, reports = zip(*scored[start : start + PIECE_TOKENS], strict=True)
            yield Piece(tokens, (), [next(offsets) for _ in tokens], reports, (), is_prompt=True)

    def pass_over(self, resumed: Progress) -> None:
        """Replay the tokens of a resumed stream, which the client already has."""
        if not resumed.tokens:
            return
        piece = self._read(resumed)
        self.reasoning_tokens = 0  # These are input.
        if self.text_tokens:
            self.text_tokens.forget_found()
        if self._unchecked:  # No call is committed as finished before it has passed its check.
            ready, self._replayed = _split_at_first_end(piece.deltas)
            piece = piece._replace(deltas=ready)
        for delta in (*self._commit(piece).deltas, *self._replayed):
            self.lead = [*self.lead, delta] if delta.kind in ("call", "arguments") else []

    def _read(self, progress: Progress) -> Piece:
        offsets: list[int] = []
        deltas: list[Delta] = []
        start = len(self.output.tokens)
        for token, logprobs in zip_longest(progress.tokens, progress.logprobs):
            if self.has_ended:
                break
            before, text = self.output.decoded_chars, self.output.take_one(token)
            offsets.append(len(self._echo) + before)
            if self._parser and (tag := self._tags.get(token)):
                # A broken character may come out before it, and a stop token has no text.
                self._parser.note_tag(max(before, self.output.decoded_chars - len(tag)))
            deltas += self._parse_token(token, logprobs, text)
        if progress.is_out_of_room and not self.has_ended:
            deltas += self._parse_token(0, None, self.output.cut_short())
        taken = len(offsets)
        tokens, scores = progress.tokens[:taken], progress.logprobs[:taken]
        steered = offsets_within(progress.steered, start, taken) if progress.steered else ()
        return Piece(tokens, deltas, offsets, scores, progress.trace, steered=steered)

    def _commit(self, piece: Piece) -> Piece:
        self.committed_tokens += len(piece.tokens)
        self.committed_blocks.extend(piece.deltas)
        self.steered += piece.steered
        lead: list[Delta] = []
        if piece.tokens or self.finish_reason:
            lead, self.lead = self.lead, []
        return piece._replace(deltas=joined([*lead, *piece.deltas]))

    def _parse_token(self, token: int, logprobs: Logprobs | None, text: str) -> list[Delta]:
        deltas = self._parse(text)
        if self.text_tokens:
            self.text_tokens.add(token, logprobs, text, deltas)
        return deltas

    def _parse(self, text: str) -> list[Delta]:
        if self._parser is None:
            return [Delta("text", text)] if text else []
        was_reasoning = self._parser.parts.is_reasoning
        deltas = self._parser.feed(
            text, is_last=self.output.finish_reason is not None, is_end_of_turn=self._is_end_of_turn
        )
        self.reasoning_tokens += was_reasoning or self._parser.parts.is_reasoning
        return self._release(self._judge(self._parser.parts, deltas))

    def _release(self, deltas: list[Delta]) -> list[Delta]:
        """A faulty call may be the rest of a value of an earlier one. So none ends unless all pass."""
        self._held += deltas
        if self.finish_reason:
            ready, self._held = _split_at_last_brace(self._held)
        elif any(delta.kind == "end" for delta in self._held[:2]) and len(self._held) > len(deltas):
            ready = []
        else:
            ready, self._held = _split_at_first_end(self._held)
        return ready

    def _judge(self, parts: Parts, deltas: list[Delta]) -> list[Delta]:
        """Returns those that come before any error."""
        for at, delta in enumerate(deltas):
            if delta.kind == "call" and (flaw := flaw_in_name(delta.text, self._syntax)):
                return self._reject(delta.call, flaw, deltas[:at])
        for number in (delta.call for delta in deltas if delta.kind == "end"):
            if flaw := flaw_in_form(call := parts.finished[number], self._syntax, self._tags.values()):
                return self._reject(number, flaw, deltas)
            if call.name in self._syntax.schemas:
                self._unchecked.append(number)
        if self.finish_reason == "stop" and len(parts.finished) < max(parts.calls, self._syntax.must_call):
            self._is_cut = self.output.stop_string is not None
            if not self._is_cut:
                self.error = invalid_tool_call(len(parts.finished), "is unfinished or malformed")
        return deltas

    def _reject(self, call: int, flaw: str, deltas: Sequence[Delta]) -> list[Delta]:
        self.error = invalid_tool_call(call, flaw)
        return _split_at_first_end(deltas)[0]


def _split_at_first_end(deltas: Sequence[Delta]) -> tuple[list[Delta], list[Delta]]:
    before = list(takewhile(lambda delta: delta.kind != "end", deltas))
    ready, brace = _split_at_last_brace(before)
    return ready, [*brace, *deltas[len(before) :]]


def _split_at_last_brace(deltas: list[Delta]) -> tuple[list[Delta], list[Delta]]:
    """Some clients run a call as soon as its arguments parse, so a brace that may close them waits too."""
    if not deltas or deltas[-1].kind != "arguments":
        return deltas, []
    *others, last = joined(deltas)
    text, brace, spaces = last.text.rpartition("}")
    if not brace or spaces.strip():
        return deltas, []
    return others + [last._replace(text=text)] * bool(text), [last._replace(text=brace + spaces)]


def _offsets_in(text: str, pieces: Iterable[bytes]) -> Iterator[int]:
    """Where each of a prompt's tokens begins in its text. A part of a character begins where that does."""
    decoder, offset = codecs.getincrementaldecoder("utf-8")("replace"), 0
    for number, piece in enumerate(pieces):
        yield offset
        chars = decoder.decode(piece)
        if text.startswith(chars, offset):
            offset += len(chars)
        elif text.startswith(chars.removeprefix(" "), offset):  # The tokenizer added the space.
            offset += len(chars) - 1
        elif number:  # It normalised the text. A first token that is not in it is one that it added.
            offset = min(offset + len(chars), len(text))


def make_choices(request: ParsedRequest, model: ModelFacts) -> list[Choice]:
    pairs = product(request.prompts, request.seeds)
    return [Choice(index, seed, prompt, request, model) for index, (prompt, seed) in enumerate(pairs)]
