"""One of a request's `n` outputs: its job, and the text and tool calls that its tokens have made so far."""

import hashlib
from collections.abc import Iterator, Sequence
from itertools import accumulate, product
from typing import NamedTuple

from msgspec.structs import replace

from relay.backend.interface import Logprobs
from relay.gateway.api.detokenizer import Detokenizer, FinishReason
from relay.gateway.api.parsed_request import ParsedRequest, Prompt
from relay.gateway.api.served_model import ServedModel
from relay.gateway.api.tools.parser import Delta, OutputParser, joined
from relay.gateway.interface import Progress
from relay.ring.messages import TraceEvent

PIECE_TOKENS = 16  # With twenty log-probabilities each, about a millisecond of work.


class Piece(NamedTuple):
    """What a few new tokens add to a choice."""

    tokens: Sequence[int]
    deltas: Sequence[Delta]
    offsets: Sequence[int]  # Where in the whole text each token begins.
    logprobs: Sequence[Logprobs | None]  # None for a prompt's first token.
    trace: Sequence[TraceEvent]
    is_prompt: bool = False  # It only reports on tokens of the prompt.

    @property
    def text(self) -> str:
        return "".join(delta.text for delta in self.deltas if delta.kind == "text")


class Choice:
    def __init__(
        self, index: int, seed: int, prompt: Prompt, request: ParsedRequest, model: ServedModel
    ) -> None:
        self.index = index
        self.seed = seed  # A request for one choice with this seed gives the same output.
        self.job = replace(prompt.job, sampling=replace(prompt.job.sampling, seed=seed % 2**64))
        token_bytes = model.plain_token_bytes if request.options.skip_special_tokens else model.token_bytes
        self._token_bytes = model.token_bytes
        self.output = Detokenizer(token_bytes, prompt.stop_criteria)
        self.cached_tokens = self.reasoning_tokens = 0
        self._parser = OutputParser(request.syntax) if request.syntax else None
        self._call_salt = request.call_salt
        self._echo = prompt.echo
        # The echoed prompt, or the start of a tool call that a resumed stream was in. It waits for a token,
        # so that the tokens which a client has say whether it has this too.
        self.lead = [Delta("text", prompt.echo)] if prompt.echo and not request.resumed else []

    @property
    def finish_reason(self) -> FinishReason | None:
        return self.output.finish_reason or ("stop" if self._parser and self._parser.is_done else None)

    @property
    def committed_text(self) -> str:
        return self._echo + self.output.text if self.output.tokens else ""

    @property
    def calls(self) -> int:
        """How many tool calls it has begun."""
        return self._parser.calls if self._parser else 0

    def call_id(self, call: int) -> str:
        """A function of the request, so that a resumed stream names its calls as the broken one did."""
        return hashlib.sha256(b"%b/%d/%d" % (self._call_salt, self.job.sampling.seed, call)).hexdigest()[:24]

    def take(self, progress: Progress) -> Piece:
        """Detokenize and parse new tokens. Any past the choice's end are dropped."""
        offsets: list[int] = []
        deltas: list[Delta] = []
        if progress.tokens or self.finish_reason:
            deltas, self.lead = self.lead, []
        for token in progress.tokens:
            if self.finish_reason is not None:
                break
            offsets.append(len(self._echo) + self.output.decoded_chars)
            deltas += self._parse(self.output.take_one(token))
        if progress.is_out_of_room:
            deltas += self._parse(self.output.cut_short())
        taken = len(offsets)
        return Piece(
            progress.tokens[:taken], joined(deltas), offsets, progress.logprobs[:taken], progress.trace
        )

    def scored_prompt(self, logprobs: Sequence[Logprobs]) -> Iterator[Piece]:
        scored, offset = list(zip(self.job.prompt, [None, *logprobs], strict=False)), 0
        for start in range(0, len(scored), PIECE_TOKENS):
            tokens, reports = zip(*scored[start : start + PIECE_TOKENS], strict=True)
            lengths = (len(self._token_bytes[token].decode(errors="ignore")) for token in tokens)
            *offsets, offset = accumulate(lengths, initial=offset)
            yield Piece(tokens, (), offsets, reports, (), is_prompt=True)

    def pass_over(self, resumed: Progress) -> None:
        """Replay the tokens of a resumed stream, which the client already has."""
        for delta in self.take(resumed).deltas if resumed.tokens else ():
            self.lead = [*self.lead, delta] if delta.kind in ("call", "arguments") else []

    def _parse(self, text: str) -> list[Delta]:
        if self._parser is None:
            return [Delta("text", text)] if text else []
        was_reasoning = self._parser.is_reasoning
        deltas = self._parser.feed(text, is_last=self.output.finish_reason is not None)
        self.reasoning_tokens += was_reasoning or self._parser.is_reasoning
        return deltas


def make_choices(request: ParsedRequest, model: ServedModel) -> list[Choice]:
    pairs = product(request.prompts, request.seeds)
    return [Choice(index, seed, prompt, request, model) for index, (prompt, seed) in enumerate(pairs)]
