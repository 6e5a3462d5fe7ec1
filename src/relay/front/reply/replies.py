"""The base of every dialect's reply, which turns pieces of output into events, or keeps them for one body."""

import secrets
import time
from abc import ABC, abstractmethod
from collections.abc import Iterable, Sequence
from typing import Any, ClassVar

import msgspec

from relay.fields import offsets_within
from relay.front.prompt.served_model import ModelFacts
from relay.front.reply.blocks import Block, Blocks
from relay.front.reply.choice import Choice, Piece
from relay.front.request.fingerprints import fingerprint_with_cut, without_cut
from relay.front.request.parsed_request import ParsedRequest, ignored_header
from relay.gateway.errors import ApiError
from relay.gateway.fairness import time_sliced

Json = dict[str, Any]

encode = msgspec.json.Encoder().encode


def event(data: Json) -> bytes:
    return b"data: %b\n\n" % encode(data)


def named_event(data: Json) -> bytes:
    return b"event: %b\n%b" % (data["type"].encode(), event(data))


class Reply(ABC):
    id_prefix: ClassVar[str]
    call_prefix: ClassVar[str] = "call_"

    def __init__(self, request: ParsedRequest, choices: Sequence[Choice], model: ModelFacts) -> None:
        self.serial = secrets.token_hex(12)
        self.id = self.id_prefix + (request.answer or self.serial)
        self.headers = ignored_header(request.options.ignored)
        self.model_name = model.name
        self.blocks = Blocks()  # Those of this reply, in a dialect that sends blocks.
        self._fingerprint = fingerprint_with_cut(model.system_fingerprint, request.began_under)
        # While resumed tokens are being checked, no error may hand them back under this model's fingerprint.
        self.is_vouched_for = True
        self._created = int(time.time())
        self._request, self._choices, self._model = request, choices, model

    def on_began_under(self, context: int | None) -> None:
        """If its request could not say, this comes before the first token."""
        self._fingerprint = fingerprint_with_cut(without_cut(self._fingerprint), context)

    def first_events(self) -> bytes:
        return b""

    @abstractmethod
    def events(self, choice: Choice, piece: Piece) -> bytes:
        """An empty piece needs an event too: it keeps a stalled stream alive."""

    def text_template(self, choice: Choice) -> bytes | None:
        """The `events` of any `Piece.of_text` from now on, where only `%(text)b` and `%(tokens)b` vary."""
        return None

    def bytes_kept_for(self, piece: Piece) -> int:
        """What a stream keeps of a piece for its last events, besides the text."""
        return 0

    @abstractmethod
    def last_events(self) -> bytes: ...

    def error_events(self, error: ApiError, committed: Json) -> bytes:
        return event(self.error_body(error, committed))

    @abstractmethod
    def keep(self, choice: Choice, piece: Piece) -> int:
        """Store a piece for `whole`. Returns about how many bytes that took."""

    @abstractmethod
    def whole(self) -> Iterable[bytes]:
        """The body, in parts that each take little time to make."""

    def error_body(self, error: ApiError, committed: Json) -> Json:
        return error.body(committed)

    def whole_error(self, error: ApiError, committed: Json) -> Iterable[bytes]:
        return [encode(self.error_body(error, committed))]

    async def settle(self) -> None:
        """Compute whatever the end of the reply will need, without holding up the event loop."""

    async def committed(self) -> Json:
        """What an error carries, so that its stream can be resumed."""
        prefixes = [
            msgspec.Raw(encode(self._committed(choice)))
            async for choice in time_sliced(self._choices, self._request.tenant)
        ]
        scores = [self._kept_scores(choice) for choice in self._choices]
        fields: Json = {"committed": prefixes[0], "seed": self._request.seeds[0]}
        fields["system_fingerprint"] = self._fingerprint if self.is_vouched_for else None
        if len(prefixes) > 1:
            fields["choices"] = [
                {"index": choice.index, "seed": choice.seed, "committed": prefixes[choice.index]}
                | scores[choice.index]
                for choice in self._choices
            ]
        return fields if len(prefixes) > 1 else fields | scores[0]

    def _kept_scores(self, choice: Choice) -> Json:
        """Those of a reply that was not streamed. They stay out of `committed`, which is sent back to us."""
        return {}

    def _streamed_arguments(self, call: Block) -> str | None:
        """None if a stream has had nothing of that call."""
        return call.content

    def _committed(self, choice: Choice) -> Json:
        """All that a stream would have had by now. What is being held back comes with the resumed reply."""
        blocks = choice.committed_blocks
        calls = [
            {
                "id": self.call_prefix + choice.call_id(block.call),
                "name": block.name,
                "arguments": arguments,
                "finished": block.is_finished,
            }
            for block in blocks.of("call")
            if (arguments := self._streamed_arguments(block)) is not None
        ]
        reasoning = self._request.options.include_reasoning and blocks.joined("reasoning")
        tokens = choice.output.tokens[: choice.committed_tokens]
        extras = {
            "reasoning": reasoning,
            "tool_calls": calls,
            "steered": offsets_within([*self._request.resumed_steered, *choice.steered], 0, len(tokens)),
            "scored_tokens": 0 if tokens else choice.streamed_scores,
            "system_fingerprint": self.is_vouched_for and self._fingerprint,
        }
        extras = {name: value for name, value in extras.items() if value}
        return {"text": choice.committed_text, "token_ids": tokens, "id": self.id, **extras}

    def _steered(self, offsets: Sequence[int]) -> Json:
        """Only a reply in guided JSON has the field."""
        grammar = self._choices[0].job.sampling.grammar
        return {"steered": offsets} if grammar and grammar.form else {}

    @property
    def _input_tokens(self) -> int:
        return self._request.prompt_tokens + len(self._request.resumed)

    @property
    def _cached_tokens(self) -> int:
        """The prompts' prefix-cache hits. Each prompt counts once, as its first choice found it."""
        return sum(choice.cached_tokens for choice in self._choices[:: len(self._request.seeds)])

    @property
    def _reasoning_tokens(self) -> int:
        return sum(choice.reasoning_tokens for choice in self._choices)

    @property
    def _output_tokens(self) -> int:
        return sum(len(choice.output.tokens) for choice in self._choices) - len(self._request.resumed)
