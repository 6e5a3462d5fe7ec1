"""llama.cpp's `/completion` and `/infill`, as completions. Defaults are llama.cpp's, beneath the model's."""

import time
from collections.abc import Iterable, Sequence
from typing import Annotated

from msgspec.structs import replace
from pydantic import Field, field_validator

from relay.front.body.bodies import JsonObject, SamplingBody, Stops, TokenIds
from relay.front.body.fields import Body
from relay.front.dialects.completions import CompletionBody
from relay.front.prompt import fim
from relay.front.prompt.served_model import ModelFacts, ServedModel
from relay.front.reply.blocks import Blocks
from relay.front.reply.choice import Choice, Piece
from relay.front.reply.replies import Json, Reply, encode, event
from relay.front.request.parsed_request import ParsedRequest
from relay.front.request.parsing import DialectFields, parse_generation
from relay.front.request.structured_output import constraint_of
from relay.front.tools.syntax import Syntax
from relay.gateway.sampling_defaults import SETTINGS

_ANY_SEED = (-1, 2**32 - 1)


class ExtraFile(Body):
    text: str
    filename: str = "tmp"
    time: object = None  # llama.vim sends its own note of when it saw the text.


class PlainBody(SamplingBody):
    place = "llama"
    prompt: str | TokenIds
    n_predict: Annotated[int, Field(ge=-2)] = -1  # Either negative: until the context is full.
    max_tokens: Annotated[int, Field(ge=0)] | None = None
    n_indent: Annotated[int, Field(ge=0, le=256)] = 0
    stop: Stops = []
    json_schema: JsonObject | None = None
    grammar: str | None = None
    return_tokens: bool = False
    response_fields: list[str] = []  # A reply has them all.

    temperature: Annotated[float, Field(le=100)] = 0.8
    top_k: Annotated[int, Field(ge=-1, lt=2**31)] = 40
    top_p: Annotated[float, Field(ge=0, le=1)] = 0.95
    min_p: Annotated[float, Field(ge=0, le=1)] = 0.05
    repeat_penalty: Annotated[float, Field(ge=0.01, le=100)] | None = None

    @field_validator("logit_bias", mode="before")
    @classmethod
    def _from_pairs(cls, given: object) -> object:
        """In llama.cpp's list of pairs, false bans a token."""
        if isinstance(given, list) and all(isinstance(pair, list) and len(pair) == 2 for pair in given):
            return {str(token): -100 if bias is False else bias for token, bias in given}
        return given


class InfillBody(PlainBody):
    input_prefix: str
    input_suffix: str
    input_extra: Annotated[list[ExtraFile], Field(fail_fast=True)] = []
    prompt: str = ""  # It follows the prefix.


def parse_plain(body: PlainBody, model: ServedModel, tenant: str | None) -> ParsedRequest:
    return _parse(body, body.prompt, "prompt", frozenset(), model, tenant)


def parse_infill(body: InfillBody, model: ServedModel, tenant: str | None) -> ParsedRequest:
    fim_tokens = fim.required_fim_tokens(model, "input_suffix")
    files = [
        fim.OtherFile(model.escaped(file.filename), model.escaped(file.text)) for file in body.input_extra
    ]
    sides = model.escaped(body.input_prefix + body.prompt), model.escaped(body.input_suffix)
    text = fim.repository(fim_tokens, files) + fim.gap(fim_tokens, *sides)
    return _parse(body, text, "input_prefix", fim.ends_of_gap(fim_tokens, model), model, tenant)


def _parse(
    body: PlainBody,
    text: str | TokenIds,
    field: str,
    ends: frozenset[int],
    model: ServedModel,
    tenant: str | None,
) -> ParsedRequest:
    fields = {
        "prompt": text,
        "seed": None if body.seed in _ANY_SEED else body.seed,
        "repetition_penalty": body.repeat_penalty or body.repetition_penalty,
        "temperature": max(body.temperature, 0),
        "stop": body.stop,
        "json_schema": body.json_schema,
        "grammar": body.grammar,
        "return_token_ids": body.return_tokens or body.stream,
    }
    completion = CompletionBody.of(body.given(SamplingBody) | fields)
    limit = body.max_tokens if body.n_predict < 0 else body.n_predict
    prompt = (
        model.encode(text, add_special_tokens=True, tenant=body.tenant(tenant))
        if isinstance(text, str)
        else text
    )
    dialect = DialectFields(
        [prompt], field, limit, None, constraint_of(completion), cuts_to_fit=True, ends=ends
    )
    request = parse_generation(completion, dialect, model, tenant)
    syntax = Syntax(min_indent=body.n_indent) if body.n_indent else None
    return replace(request, syntax=syntax)


def properties(model: ModelFacts, context: int) -> Json:
    """For `/props`."""
    body = PlainBody(prompt="", **model.sampling_defaults)
    settings = body.model_dump(include={*SETTINGS, "n_predict"}) | {"repeat_penalty": body.repetition_penalty}
    return model.special_tokens | {
        "default_generation_settings": {"n_ctx": context, "params": settings},
        "total_slots": 1,  # There are no slots: any request may use the whole context.
        "model_path": model.name,
        "model_alias": model.name,
        "chat_template": model.template_source or "",
        "modalities": {"vision": False, "audio": False},
    }


class PlainReply(Reply):
    id_prefix = "cmpl-"

    def __init__(self, request: ParsedRequest, choices: Sequence[Choice], model: ModelFacts) -> None:
        super().__init__(request, choices, model)
        (self._choice,) = choices
        self._kept = Blocks()
        self._began_s = time.monotonic()
        self._first_token_s: float | None = None

    def events(self, choice: Choice, piece: Piece) -> bytes:
        self._note_time(piece)
        return event(self._chunk(piece.text, piece.tokens) | self._steered(piece.steered))

    def last_events(self) -> bytes:
        return event(self._chunk("", ()) | self._steered(()) | self._summary())

    def keep(self, choice: Choice, piece: Piece) -> int:
        self._note_time(piece)
        return self._kept.extend(piece.deltas)

    def whole(self) -> Iterable[bytes]:
        tokens = self._choice.output.tokens[len(self._request.resumed) :]
        fields = self._chunk(self._kept.joined("text"), tokens) | self._steered(self._choice.steered)
        return [encode(fields | self._summary())]

    def _note_time(self, piece: Piece) -> None:
        if piece.tokens and self._first_token_s is None:
            self._first_token_s = time.monotonic()

    def _chunk(self, content: str, tokens: Sequence[int]) -> Json:
        return {
            "index": 0,
            "content": content,
            "tokens": tokens if self._request.options.return_token_ids else (),
            "stop": False,
            "tokens_predicted": self._output_tokens,
            "tokens_evaluated": self._input_tokens,
            "seed": self._choice.seed,
            "system_fingerprint": self._fingerprint if self.is_vouched_for else None,
        }

    def _summary(self) -> Json:
        word, now_s = self._choice.output.stop_string, time.monotonic()
        first_s = self._first_token_s or now_s
        is_whole = self._choice.finish_reason == "stop"
        return {
            "stop": True,
            "stop_type": ("eos" if word is None else "word") if is_whole else "limit",
            "stopping_word": word or "",
            "model": self._model.name,
            "truncated": False,
            "tokens_cached": self._cached_tokens,
            "timings": {
                "cache_n": self._cached_tokens,
                **_timing("prompt", self._input_tokens - self._cached_tokens, first_s - self._began_s),
                **_timing("predicted", self._output_tokens, now_s - first_s),
            },
        }


def _timing(phase: str, tokens: int, seconds: float) -> Json:
    return {
        f"{phase}_n": tokens,
        f"{phase}_ms": 1000 * seconds,
        f"{phase}_per_token_ms": 1000 * seconds / tokens if tokens else 0,
        f"{phase}_per_second": tokens / seconds if seconds else 0,
    }
