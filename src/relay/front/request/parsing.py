"""Turns a validated body into a `ParsedRequest`: a job for each prompt, checked against the model."""

import hashlib
import re
import secrets
from collections.abc import Sequence
from dataclasses import dataclass

from relay.backend.interface import Sampling
from relay.fields import offsets_within
from relay.front.body.bodies import GenerationBody
from relay.front.body.content import flatten
from relay.front.prompt.served_model import ServedModel
from relay.front.request.fingerprints import cut_in_fingerprint, fingerprint_with_cut
from relay.front.request.parsed_request import ParsedRequest, Prompt, ReplyOptions, Truncation
from relay.front.request.stop_criteria import StopCriteria
from relay.front.request.structured_output import OutputConstraint
from relay.gateway.errors import bad_field, context_exceeded
from relay.gateway.request_limits import MAX_CHOICES, MAX_PROMPT_LOGPROBS
from relay.grammar.states import GrammarError
from relay.ring.messages import Job

DRAWN_SEED_BITS = 53  # Any more, and a JavaScript client would send back another seed to resume with.


@dataclass(frozen=True, slots=True)
class DialectFields:
    """The settings that completions and chat take from different fields of their bodies."""

    prompts: Sequence[Sequence[int]]
    prompt_field: str
    max_tokens: int | None
    logprobs: int | None
    constraint: OutputConstraint | None
    echoes_logprobs: bool = False
    cuts_to_fit: bool = False  # A limit on output that passes the context is lowered, not refused.
    ends: frozenset[int] = frozenset()  # Tokens that end this kind of output, besides the model's own.
    opening: int = 0  # See `Job`.


def parse_generation(
    body: GenerationBody, dialect: DialectFields, model: ServedModel, tenant: str | None
) -> ParsedRequest:
    truncation = _truncation(body, dialect, model)
    _check(body, dialect, truncation, model)
    resumed = tuple(body.resume.token_ids) if body.resume else ()
    if dialect.constraint:
        _check_grammar(dialect.constraint, resumed, model)
    seed = secrets.randbits(DRAWN_SEED_BITS) if body.seed is None else body.seed
    prediction = model.encode(flatten(body.prediction.content))[: model.context] if body.prediction else []
    model.check_tokens("prediction", prediction)
    prompts: list[Prompt] = []
    for whole in dialect.prompts:
        tokens = _truncated(whole, body, dialect, model.context)
        limit = _token_limit(len(tokens), dialect, model.context)
        if dialect.max_tokens is None and model.default_max_tokens:
            limit = min(limit, max(model.default_max_tokens, body.min_tokens))
        stop_criteria = _stop_criteria(body, dialect.ends, limit, model)
        job = Job(
            tenant=body.tenant(tenant),
            prompt=tokens,
            max_tokens=max(stop_criteria.max_tokens, 1),  # A prompt's scores come with the first token.
            sampling=_sampling(body, dialect, seed, stop_criteria, len(tokens)),
            prediction=tuple(prediction),
            speculate=body.speculation == "on",
            trace=body.trace,
            opening=dialect.opening,
            priority=body.rank,
        )
        prompts.append(Prompt(job, stop_criteria))
    scored = body.resume.scored_tokens if body.resume and body.prompt_logprobs is None else 0
    seeds, options = _seeds(seed, body.n), _reply_options(body, dialect)
    schema = dialect.constraint.schema if dialect.constraint else None
    must_fit = dialect.max_tokens is not None and not dialect.cuts_to_fit
    return ParsedRequest(
        tuple(prompts),
        seeds,
        options,
        resumed,
        scored,
        resumed_steered=offsets_within(body.resume.steered, 0, len(resumed)) if body.resume else (),
        must_fit=must_fit,
        truncation=truncation,
        answer_schema=schema,
        is_drawn_afresh=body.seed is None and prompts[0].job.sampling.temperature > 0,
        answer=_answer_named(body),
        has_fingerprint=bool(body.resume and body.resume.system_fingerprint),
        began_under=_began_under(body),
    )


def _answer_named(body: GenerationBody) -> str:
    if not (body.resume and body.resume.id):
        return ""
    if not (found := re.fullmatch("[a-z]+[-_]([0-9a-f]{24})", body.resume.id)):
        raise bad_field("resume", "has an id that no reply of Relay's had; send the stream's own, or none")
    return found[1]


def _check(
    body: GenerationBody, dialect: DialectFields, truncation: Truncation | None, model: ServedModel
) -> None:
    model.check_name(body.model)
    model.check_tokens("logit_bias", map(int, body.logit_bias))
    model.check_tokens("stop_token_ids", body.stop_token_ids)
    model.check_tokens("allowed_token_ids", body.allowed_token_ids or ())
    if body.allowed_token_ids and dialect.constraint:
        raise bad_field("allowed_token_ids", f"cannot be combined with {dialect.constraint.field}")
    for prompt in dialect.prompts:
        model.check_tokens(dialect.prompt_field, prompt)
    choices = len(dialect.prompts) * body.n
    if choices > MAX_CHOICES:
        raise bad_field("n", f"a request may have {MAX_CHOICES} choices over all its prompts")
    if body.prediction and len(dialect.prompts) > 1:
        raise bad_field("prediction", "is for one prompt; send each prompt alone")
    if body.resume is None:
        return
    if len(body.resume.token_ids) > model.context:
        raise bad_field("resume", "has more tokens than the context")
    model.check_tokens("resume", body.resume.token_ids)
    ours = fingerprint_with_cut(model.system_fingerprint, _began_under(body))
    if body.resume.system_fingerprint not in (None, ours):
        problem = f"this gateway's system_fingerprint is {model.system_fingerprint}, so its tokens may differ"
        raise bad_field("resume", problem, "fingerprint_mismatch")
    if choices > 1:
        raise bad_field("resume", "continues one choice; send each choice alone, with its own seed")
    if body.seed is None and body.temperature > 0:
        raise bad_field("seed", "is needed to resume; every chunk of the stream carried it")


def _check_grammar(constraint: OutputConstraint, resumed: Sequence[int], model: ServedModel) -> None:
    try:
        model.engines.check(constraint.grammar)
    except GrammarError as error:
        raise bad_field(constraint.field, f"the output cannot be held to this: {error}") from None
    try:
        if resumed:
            model.engines.check_resumed(constraint.grammar, resumed)
    except GrammarError as error:
        raise bad_field("resume", f"it does not follow {constraint.field}: {error}") from None


def _truncated(
    prompt: Sequence[int], body: GenerationBody, dialect: DialectFields, context: int
) -> tuple[int, ...]:
    """As in vLLM: its last tokens, and with -1 as many as leave room for the output."""
    if (kept := body.truncate_prompt_tokens) is None:
        return tuple(prompt)
    if kept == -1:
        kept = context - (dialect.max_tokens or 1)
    if not 0 < kept <= context:
        raise bad_field("truncate_prompt_tokens", f"must leave between 1 and {context} tokens")
    return tuple(prompt[-kept:])


def _began_under(body: GenerationBody) -> int | None:
    return cut_in_fingerprint(body.resume.system_fingerprint or "") if body.resume else None


def _truncation(body: GenerationBody, dialect: DialectFields, model: ServedModel) -> Truncation | None:
    if body.truncate_prompt_tokens != -1:
        return None
    has_fingerprint = body.resume and body.resume.system_fingerprint
    context = (_began_under(body) or model.context) if has_fingerprint else None
    return Truncation(dialect.max_tokens or 1, context)


def _token_limit(prompt_tokens: int, dialect: DialectFields, context: int) -> int:
    if prompt_tokens == 0:
        raise bad_field(dialect.prompt_field, "must hold at least one token")
    must_fit = None if dialect.cuts_to_fit else dialect.max_tokens
    room = room_for_output(dialect.prompt_field, prompt_tokens, must_fit, context)
    return room if dialect.max_tokens is None else min(dialect.max_tokens, room)


def room_for_output(prompt_field: str, prompt_tokens: int, must_fit: int | None, context: int) -> int:
    """Asked of the model's context here, and at admission of the KV cache, which no helper knows."""
    if (room := context - prompt_tokens) < 1:
        raise context_exceeded(prompt_field, context, prompt_tokens)
    if must_fit is not None and must_fit > room:
        raise context_exceeded("max_tokens", context, prompt_tokens, f"Ask for at most {room}.")
    return room


def _seeds(seed: int, count: int) -> tuple[int, ...]:
    # Hashed, not counted up: the requests with seeds 1 and 2 should not share choices.
    digests = (hashlib.sha256(f"{seed % 2**64}/{index}".encode()).digest() for index in range(1, count))
    return seed, *(int.from_bytes(digest) % 2**DRAWN_SEED_BITS for digest in digests)


def _sampling(
    body: GenerationBody, dialect: DialectFields, seed: int, stop_criteria: StopCriteria, prompt_tokens: int
) -> Sampling:
    biases = {int(token): bias for token, bias in body.logit_bias.items()}
    return Sampling(
        seed=seed % 2**64,
        temperature=body.temperature,
        top_p=body.top_p,
        top_k=body.top_k if body.top_k > 0 else None,
        min_p=body.min_p,
        presence_penalty=body.presence_penalty,
        frequency_penalty=body.frequency_penalty,
        repetition_penalty=body.repetition_penalty,
        logit_bias=tuple(sorted(biases.items())),
        allowed_tokens=tuple(sorted(set(body.allowed_token_ids or ()))),
        logprobs=dialect.logprobs,
        prompt_logprobs=_prompt_logprobs(body, dialect, prompt_tokens),
        grammar=dialect.constraint.grammar if dialect.constraint else None,
        stop_tokens=tuple(sorted(stop_criteria.stop_tokens)) if body.min_tokens else (),
        stop_from=prompt_tokens + body.min_tokens if body.min_tokens else 0,
    )


def _prompt_logprobs(body: GenerationBody, dialect: DialectFields, prompt_tokens: int) -> int | None:
    if body.prompt_logprobs is not None and body.stream:
        raise bad_field("prompt_logprobs", "is only for a reply that is not streamed")
    if body.resume and body.resume.token_ids:  # The client got them with its first token.
        return None
    asked = [body.prompt_logprobs, dialect.logprobs if dialect.echoes_logprobs else None]
    count = max((each for each in asked if each is not None), default=None)
    if count is not None and prompt_tokens * (count + 1) > MAX_PROMPT_LOGPROBS:
        field = "logprobs" if body.prompt_logprobs is None else "prompt_logprobs"
        raise bad_field(field, f"a prompt may have {MAX_PROMPT_LOGPROBS} log-probabilities, rivals included")
    return count


def _stop_criteria(
    body: GenerationBody, ends: frozenset[int], max_tokens: int, model: ServedModel
) -> StopCriteria:
    if body.min_tokens > max_tokens:
        raise bad_field("min_tokens", f"is more than the {max_tokens} tokens that the output may have")
    return StopCriteria(
        max_tokens,
        stop_tokens=ends.union(body.stop_token_ids, () if body.ignore_eos else model.end_tokens),
        stops=tuple(filter(None, [body.stop] if isinstance(body.stop, str) else body.stop)),
        keep_stop=body.include_stop_str_in_output,
        min_tokens=body.min_tokens,
        chosen_tokens=frozenset(body.stop_token_ids).difference(model.end_tokens),
    )


def _reply_options(body: GenerationBody, dialect: DialectFields) -> ReplyOptions:
    return ReplyOptions(
        stream=body.stream,
        include_usage=body.stream_options.include_usage,
        continuous_usage=body.stream_options.continuous_usage_stats,
        prompt_logprobs=None if body.resume and body.resume.token_ids else body.prompt_logprobs,
        echoes_logprobs=dialect.echoes_logprobs,
        tokens_as_ids=body.return_tokens_as_token_ids,
        return_token_ids=body.return_token_ids,
        skip_special_tokens=body.skip_special_tokens,
    )
