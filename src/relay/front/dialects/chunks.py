"""What OpenAI's completions and chat completions have in common: a list of choices, sent in chunks."""

import secrets
from abc import abstractmethod
from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from typing import ClassVar

import msgspec

from relay.backend.interface import Logprobs
from relay.front.prompt.served_model import ModelFacts
from relay.front.reply.blocks import Blocks
from relay.front.reply.choice import Choice, Piece
from relay.front.reply.predicted_outputs import count_accepted
from relay.front.reply.replies import Json, Reply, encode, event
from relay.front.request.parsed_request import ParsedRequest
from relay.gateway.errors import ApiError

_GAP = b"\0"  # No JSON has this byte.


class _GrowingList:
    """A JSON list that is encoded as it grows. As objects it would take ten times the memory."""

    def __init__(self) -> None:
        self._parts: list[bytes] = []

    def extend(self, items: Sequence[object]) -> int:
        if not items:
            return 0
        self._parts.append((b"," if self._parts else b"") + encode(items)[1:-1])
        return len(self._parts[-1])

    def parts(self) -> list[bytes]:
        return [b"[", *self._parts, b"]"]


class ChunkedReply(Reply):
    whole_object: ClassVar[str]
    chunk_object: ClassVar[str]
    prompt_is_shared: ClassVar[bool] = False  # If so, the prompt's fields go beside the choices, as in vLLM.

    def __init__(self, request: ParsedRequest, choices: Sequence[Choice], model: ModelFacts) -> None:
        super().__init__(request, choices, model)
        self._heading: Json = {
            "id": self.id,
            "object": self.chunk_object if request.options.stream else self.whole_object,
            "created": self._created,
            "model": model.name,
            "system_fingerprint": self._fingerprint,
            "seed": request.seeds[0],
        }
        self._kept_logprobs: dict[int, dict[str, _GrowingList]] = defaultdict(dict)
        self._kept_traces: dict[int, _GrowingList] = defaultdict(_GrowingList)
        self._kept = [Blocks() for _ in choices]
        self._begun: set[int] = set()  # The choices that have had a chunk.
        self._kept_prompt_logprobs: dict[int, _GrowingList] = defaultdict(_GrowingList)
        self._accepted_predictions = self._rejected_predictions = 0  # Until the output is whole.
        self._gaps: list[list[bytes]] = []
        self._templates: dict[int, bytes] = {}  # By choice.

    def on_began_under(self, context: int | None) -> None:
        super().on_began_under(context)
        self._heading["system_fingerprint"] = self._fingerprint
        self._templates.clear()

    def events(self, choice: Choice, piece: Piece) -> bytes:
        return self._chunk(choice, piece)

    def text_template(self, choice: Choice) -> bytes | None:
        if self._request.options.continuous_usage or choice.index not in self._begun:
            return None
        if choice.index not in self._templates:
            self._templates[choice.index] = self._template_for(choice)
        return self._templates[choice.index]

    def _template_for(self, choice: Choice) -> bytes:
        """After its first, a choice's chunks of text differ only in that and in their tokens."""
        tokens, text = [-secrets.randbits(62)], secrets.token_hex()  # No other field can have these.
        chunk = self.events(choice, Piece.of_text(tokens, text)).replace(b"%", b"%%")
        return chunk.replace(encode(text), b"%(text)b").replace(encode(tokens), b"%(tokens)b")

    def _chunk(self, choice: Choice, piece: Piece, *, has_more: bool = False) -> bytes:
        fields = self._choice(choice, () if piece.is_prompt else piece.tokens, self._delta(choice, piece))
        if piece.is_prompt:
            fields["finish_reason"] = None
        if has_more:
            fields |= {"finish_reason": None, "stop_reason": None}
        fields["logprobs"] = None if choice.job.sampling.logprobs is None else self._logprobs(choice, piece)
        fields |= self._steered(piece.steered)
        if choice.job.trace:
            fields["trace"] = piece.trace
        chunk = {**self._heading, "choices": [fields]}
        if not self.is_vouched_for:
            chunk["system_fingerprint"] = None
        if choice.index not in self._begun:
            (chunk if self.prompt_is_shared else fields).update(self._prompt_ids(choice))
        if self._request.options.continuous_usage:
            chunk["usage"] = self._usage()
        self._begun.add(choice.index)
        return event(chunk)

    def last_events(self) -> bytes:
        usage = {**self._heading, "choices": [], "usage": self._usage()}
        return (event(usage) if self._request.options.include_usage else b"") + b"data: [DONE]\n\n"

    def keep(self, choice: Choice, piece: Piece) -> int:
        kept_bytes = self._kept[choice.index].extend(piece.deltas)
        kept_bytes += self._kept_traces[choice.index].extend(piece.trace)
        if piece.is_prompt and self._request.options.prompt_logprobs is not None:
            ranked = [self._ranked(*pair) for pair in zip(piece.tokens, piece.logprobs, strict=True)]
            kept_bytes += self._kept_prompt_logprobs[choice.index].extend(ranked)
        if choice.job.sampling.logprobs is not None and (
            not piece.is_prompt or self._request.options.echoes_logprobs
        ):
            columns = self._kept_logprobs[choice.index]
            for name, items in self._logprobs(choice, piece).items():
                kept_bytes += columns.setdefault(name, _GrowingList()).extend(items)
        return kept_bytes

    def whole(self) -> Iterator[bytes]:
        yield _left_open({**self._heading, "service_tier": None, "usage": self._usage()})
        yield from self._prompt_fields(self._choices[0]) if self.prompt_is_shared else ()
        yield b',"choices":['
        for choice in self._choices:
            fields = self._choice(
                choice, choice.output.tokens[len(self._request.resumed) :], self._message(choice)
            )
            yield (b"," if choice.index else b"") + _left_open(fields | self._steered(choice.steered))
            yield from () if self.prompt_is_shared else self._prompt_fields(choice)
            if choice.job.trace:
                yield from (b',"trace":', *self._kept_traces.pop(choice.index).parts())
            yield from (b',"logprobs":', *_object_of(self._kept_logprobs.pop(choice.index, {})), b"}")
        yield b"]}"

    async def settle(self) -> None:
        outputs = (choice.output.tokens for choice in self._choices)
        if prediction := self._choices[0].job.prediction:
            self._accepted_predictions = await count_accepted(prediction, outputs, self._request.tenant)
            self._rejected_predictions = len(prediction) * len(self._choices) - self._accepted_predictions

    def whole_error(self, error: ApiError, committed: Json) -> Iterator[bytes]:
        for number, part in enumerate(encode(self.error_body(error, committed)).split(_GAP)):
            yield from self._gaps[int(part)] if number % 2 else [part]

    def _kept_scores(self, choice: Choice) -> Json:
        fields: Json = {}
        if choice.committed_tokens and (columns := self._kept_logprobs.pop(choice.index, None)):
            fields["logprobs"] = self._gap_for(_object_of(columns))
        if choice.committed_tokens and (scores := self._kept_prompt_logprobs.pop(choice.index, None)):
            fields["prompt_logprobs"] = self._gap_for(scores.parts())
        return fields

    def _gap_for(self, parts: list[bytes]) -> msgspec.Raw:
        """Scores can be most of a tenant's share of memory, so they are never copied into one body."""
        self._gaps.append(parts)
        return msgspec.Raw(b"%b%d%b" % (_GAP, len(self._gaps) - 1, _GAP))

    def _choice(self, choice: Choice, tokens: Sequence[int], said: Json) -> Json:
        fields: Json = {"index": choice.index, "finish_reason": choice.finish_reason, **said}
        if choice.finish_reason == "stop" and choice.calls:
            fields["finish_reason"] = (
                "function_call" if self._request.options.has_function_call else "tool_calls"
            )
        fields["stop_reason"] = choice.output.stop_reason
        fields["token_ids"] = tokens if self._request.options.return_token_ids else None
        if len(self._request.seeds) > 1:
            fields["seed"] = choice.seed
        return fields

    def _prompt_ids(self, choice: Choice) -> Json:
        return {"prompt_token_ids": choice.job.prompt if self._request.options.return_token_ids else None}

    def _prompt_fields(self, choice: Choice) -> Iterator[bytes]:
        yield b',%b,"prompt_logprobs":' % encode(self._prompt_ids(choice))[1:-1]
        is_scored = self._request.options.prompt_logprobs is not None
        yield from self._kept_prompt_logprobs.pop(choice.index).parts() if is_scored else [b"null"]

    def _ranked(self, token: int, logprobs: Logprobs | None) -> Json | None:
        """One position of vLLM's `prompt_logprobs`. A token outside the likeliest has no known rank."""
        if logprobs is None:
            return None
        ranks = {rival: rank for rank, (rival, _) in enumerate(logprobs.likeliest, 1)}
        return {
            str(each): {"logprob": value, "rank": ranks.get(each), "decoded_token": self._label(each)}
            for each, value in top_logprobs(token, logprobs, self._request.options.prompt_logprobs)
        }

    def _usage(self) -> Json:
        prompt_tokens, completion_tokens = self._input_tokens, self._output_tokens
        usage: Json = {
            "prompt_tokens": prompt_tokens,
            "completion_tokens": completion_tokens,
            "total_tokens": prompt_tokens + completion_tokens,
            "prompt_tokens_details": {"cached_tokens": self._cached_tokens},
        }
        details = {"reasoning_tokens": self._reasoning_tokens} if self._reasoning_tokens else {}
        if self._choices[0].job.prediction:
            details |= {
                "accepted_prediction_tokens": self._accepted_predictions,
                "rejected_prediction_tokens": self._rejected_predictions,
            }
        return (usage | {"completion_tokens_details": details}) if details else usage

    def _label(self, token: int) -> str:
        if self._request.options.tokens_as_ids:
            return f"token_id:{token}"
        # Escaped, not replaced, so that two fragments of characters do not get one label.
        return self._model.token_bytes[token].decode(errors="backslashreplace")

    @abstractmethod
    def _delta(self, choice: Choice, piece: Piece) -> Json:
        """The dialect's own fields of a choice in a chunk."""

    @abstractmethod
    def _message(self, choice: Choice) -> Json:
        """The dialect's own fields of a choice in a whole reply."""

    @abstractmethod
    def _logprobs(self, choice: Choice, piece: Piece) -> Mapping[str, Sequence[object]]: ...


def top_logprobs(token: int, logprobs: Logprobs, count: int | None) -> Sequence[tuple[int, float]]:
    """The `count` likeliest tokens, and the one that was drawn."""
    return *logprobs.likeliest[:count], (token, logprobs.drawn)


def _left_open(fields: Json) -> bytes:
    return encode(fields)[:-1]


def _object_of(columns: Mapping[str, _GrowingList]) -> list[bytes]:
    parts: list[bytes] = []
    for name, column in columns.items():
        parts += [b"," if parts else b"{", encode(name), b":", *column.parts()]
    return [*parts, b"}"] if parts else [b"null"]
