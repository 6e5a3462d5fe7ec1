"""OpenAI's `/v1/completions`, with vLLM's fields."""

import base64
from collections.abc import Mapping, Sequence
from typing import Annotated, cast

from msgspec.structs import replace
from pydantic import Field

from relay.front.body.bodies import GenerationBody, LogprobCount, TokenIds
from relay.front.dialects.chunks import ChunkedReply, top_logprobs
from relay.front.prompt import fim
from relay.front.prompt.served_model import ServedModel
from relay.front.reply.choice import Choice, Piece
from relay.front.reply.replies import Json
from relay.front.request.parsed_request import ParsedRequest
from relay.front.request.parsing import DialectFields, parse_generation
from relay.front.request.structured_output import constraint_of
from relay.gateway.errors import bad_field
from relay.gateway.request_limits import MAX_CHOICES

MAX_HIDDEN_STATES = 512  # In one request. Each takes kilobytes, and waits here until it is read.


class CompletionBody(GenerationBody):
    prompt: (
        str
        | TokenIds
        | Annotated[list[str], Field(max_length=MAX_CHOICES)]
        | Annotated[list[TokenIds], Field(max_length=MAX_CHOICES)]
    )
    suffix: str | None = None
    max_tokens: Annotated[int, Field(ge=0)] = 16
    logprobs: LogprobCount | None = None
    # Lets a drafter be distilled through a running cluster: for SmolLM2, 1.1 million tokens in 20 minutes,
    # against 0.93 million alone. Off because it adds a byte for each unit of the model's width to every
    # token. `relay distill --url` turns it on. See journal/distilling.md.
    return_hidden_states: bool = False
    add_special_tokens: bool = True


def parse_completion(body: CompletionBody, model: ServedModel, tenant: str | None) -> ParsedRequest:
    is_batch = isinstance(body.prompt, list) and body.prompt and not isinstance(body.prompt[0], int)
    prompts = cast(list[str | list[int]], body.prompt if is_batch else [body.prompt])
    encoded = [_encode_prompt(prompt, body, model, body.tenant(tenant)) for prompt in prompts]
    echoes_logprobs = body.echo and body.logprobs is not None
    fim_tokens = fim.fim_tokens_of(model) if any(_has_gap(each, body, model) for each in prompts) else None
    ends = fim.ends_of_gap(fim_tokens, model) if fim_tokens else frozenset()
    is_own = "max_tokens" in body.model_fields_set or body.return_hidden_states
    limit = body.max_tokens if is_own or not model.default_max_tokens else None
    dialect = DialectFields(
        encoded, "prompt", limit, body.logprobs, constraint_of(body), echoes_logprobs, ends=ends
    )
    request = parse_generation(body, dialect, model, tenant)
    if body.return_hidden_states:
        request = _with_hidden_states(request, body)
    if not body.echo:
        return request
    is_as_sent = body.truncate_prompt_tokens is None
    echoing = (
        replace(each, echo=sent if is_as_sent and isinstance(sent, str) else model.decode(each.job.prompt))
        for sent, each in zip(prompts, request.prompts, strict=True)
    )
    return replace(request, prompts=tuple(echoing)).with_options(echoes_prompt=True)


def _with_hidden_states(request: ParsedRequest, body: CompletionBody) -> ParsedRequest:
    """For `relay distill --url`."""
    if body.logprobs is None or len(request.prompts) * body.n * body.max_tokens > MAX_HIDDEN_STATES:
        raise bad_field(
            "return_hidden_states", f"needs logprobs, and at most {MAX_HIDDEN_STATES} tokens in all"
        )
    prompts = (
        replace(each, job=replace(each.job, sampling=replace(each.job.sampling, reports_states=True)))
        for each in request.prompts
    )
    return replace(request, prompts=tuple(prompts))


def _has_gap(prompt: str | list[int], body: CompletionBody, model: ServedModel) -> bool:
    """An empty suffix is the end of a file. Only a model that cannot fill in takes it for none."""
    return bool(body.suffix or (body.suffix == "" and isinstance(prompt, str) and fim.fim_tokens_of(model)))


def _encode_prompt(
    prompt: str | list[int], body: CompletionBody, model: ServedModel, tenant: str
) -> Sequence[int]:
    if body.suffix is not None and _has_gap(prompt, body, model):
        if not isinstance(prompt, str):
            raise bad_field("suffix", "needs the prompt as text, not as token ids")
        prompt = fim.gap(
            fim.required_fim_tokens(model, "suffix"), model.escaped(prompt), model.escaped(body.suffix)
        )
    return (
        model.encode(prompt, add_special_tokens=body.add_special_tokens, tenant=tenant)
        if isinstance(prompt, str)
        else prompt
    )


class CompletionReply(ChunkedReply):
    id_prefix = "cmpl-"
    whole_object = chunk_object = "text_completion"

    def _delta(self, choice: Choice, piece: Piece) -> Json:
        return {"text": piece.text}

    def _message(self, choice: Choice) -> Json:
        return {"text": self._kept[choice.index].joined("text")}

    def _logprobs(self, choice: Choice, piece: Piece) -> Mapping[str, Sequence[object]]:
        count = choice.job.sampling.logprobs
        states = [base64.b64encode(each.state).decode() for each in piece.logprobs if each and each.state]
        return ({"hidden_states": states} if choice.job.sampling.reports_states else {}) | {
            "tokens": [self._label(token) for token in piece.tokens],
            "token_logprobs": [logprobs and logprobs.drawn for logprobs in piece.logprobs],
            "top_logprobs": [
                logprobs
                and {self._label(each): value for each, value in top_logprobs(token, logprobs, count)}
                for token, logprobs in zip(piece.tokens, piece.logprobs, strict=True)
            ],
            "text_offset": piece.offsets,
        }
