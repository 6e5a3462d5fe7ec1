"""The JSON of a reply, in the words of the completions API and of the chat API."""

import secrets
import time
from abc import ABC, abstractmethod
from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import ClassVar

from relay.backend.interface import Logprobs
from relay.gateway.api.parsing import Choice, Order
from relay.gateway.api.prediction import count_accepted
from relay.gateway.api.served import ServedModel
from relay.ring.messages import TraceEvent

Json = dict[str, object]


@dataclass(slots=True)
class Piece:
    """A choice's latest output."""

    tokens: list[int] = field(default_factory=list)
    text: str = ""
    logprobs: list[Logprobs] = field(default_factory=list)
    trace: list[TraceEvent] = field(default_factory=list)

    def extend(self, later: "Piece") -> None:
        self.tokens += later.tokens
        self.text += later.text
        self.logprobs += later.logprobs
        self.trace += later.trace


class Reply(ABC):
    id_prefix: ClassVar[str]
    whole_object: ClassVar[str]
    chunk_object: ClassVar[str]

    def __init__(self, order: Order, model: ServedModel) -> None:
        self.id = f"{self.id_prefix}-{secrets.token_hex(12)}"
        self._order = order
        self._spellings = model.spellings
        self._heading = {
            "id": self.id,
            "object": self.chunk_object if order.body.stream else self.whole_object,
            "created": int(time.time()),
            "model": model.name,
            "system_fingerprint": model.system_fingerprint,
            "seed": order.seed,
        }

    def chunk(self, choice: Choice, piece: Piece) -> Json:
        return {**self._heading, "choices": [self._choice(choice, piece)]}

    def usage_chunk(self) -> Json:
        return {**self._heading, "choices": [], "usage": self._usage()}

    def whole(self, pieces: Sequence[Piece]) -> Json:
        choices = [self._choice(*pair) for pair in zip(self._order.choices, pieces, strict=True)]
        return {**self._heading, "choices": choices, "usage": self._usage()}

    def committed(self) -> Json:
        """What an error carries, so that its stream can be resumed."""
        prefixes = [
            {"text": choice.transcript.text, "token_ids": choice.transcript.tokens}
            for choice in self._order.choices
        ]
        fields: Json = {"committed": prefixes[0], "seed": self._order.seed}
        fields["system_fingerprint"] = self._heading["system_fingerprint"]
        if len(prefixes) > 1:
            fields["choices"] = [
                {"index": choice.index, "seed": choice.seed, "committed": prefixes[choice.index]}
                for choice in self._order.choices
            ]
        return fields

    def _choice(self, choice: Choice, piece: Piece) -> Json:
        body = self._order.body
        fields: Json = {
            "index": choice.index,
            **self._text(choice, piece.text),
            "logprobs": None if choice.job.sampling.logprobs is None else self._logprobs(choice, piece),
            "finish_reason": choice.transcript.finish_reason,
        }
        if body.return_token_ids:
            fields["token_ids"] = piece.tokens
        if body.trace:
            fields["trace"] = piece.trace
        if body.n > 1:
            fields["seed"] = choice.seed
        return fields

    def _usage(self) -> Json:
        choices, prompt_tokens = self._order.choices, self._order.prompt_tokens
        completion_tokens = sum(len(choice.transcript.tokens) for choice in choices)
        usage: Json = {
            "prompt_tokens": prompt_tokens,
            "completion_tokens": completion_tokens,
            "total_tokens": prompt_tokens + completion_tokens,
        }
        if self._order.body.prediction is not None:
            prediction = choices[0].job.prediction
            accepted = count_accepted(prediction, (choice.transcript.tokens for choice in choices))
            usage["completion_tokens_details"] = {
                "accepted_prediction_tokens": accepted,
                "rejected_prediction_tokens": len(prediction) * len(choices) - accepted,
            }
        return usage

    def _label(self, token: int) -> str:
        # Escaped, not replaced, so that two fragments of characters do not get one label.
        return self._spellings[token].decode(errors="backslashreplace")

    @abstractmethod
    def _text(self, choice: Choice, text: str) -> Json: ...

    @abstractmethod
    def _logprobs(self, choice: Choice, piece: Piece) -> Json: ...


class CompletionReply(Reply):
    id_prefix = "cmpl"
    whole_object = chunk_object = "text_completion"

    def _text(self, choice: Choice, text: str) -> Json:
        return {"text": text}

    def _logprobs(self, choice: Choice, piece: Piece) -> Json:
        offsets = choice.transcript.offsets
        return {
            "tokens": [self._label(token) for token in piece.tokens],
            "token_logprobs": [logprobs.drawn for logprobs in piece.logprobs],
            "top_logprobs": [
                {self._label(rival): value for rival, value in (*logprobs.likeliest, (token, logprobs.drawn))}
                for token, logprobs in zip(piece.tokens, piece.logprobs, strict=True)
            ],
            "text_offset": offsets[len(offsets) - len(piece.tokens) :],
        }


class ChatReply(Reply):
    id_prefix = "chatcmpl"
    whole_object = "chat.completion"
    chunk_object = "chat.completion.chunk"

    def __init__(self, order: Order, model: ServedModel) -> None:
        super().__init__(order, model)
        self._introduced: set[int] = set()  # Clients join the deltas, so a role is sent only once.

    def _text(self, choice: Choice, text: str) -> Json:
        message = {"content": text}
        if choice.index not in self._introduced:
            self._introduced.add(choice.index)
            message["role"] = "assistant"
        return {"delta" if self._order.body.stream else "message": message}

    def _logprobs(self, choice: Choice, piece: Piece) -> Json:
        content = [
            self._entry(token, logprobs.drawn)
            | {"top_logprobs": [self._entry(*rival) for rival in logprobs.likeliest]}
            for token, logprobs in zip(piece.tokens, piece.logprobs, strict=True)
        ]
        return {"content": content}

    def _entry(self, token: int, logprob: float) -> Json:
        return {"token": self._label(token), "logprob": logprob, "bytes": list(self._spellings[token])}
