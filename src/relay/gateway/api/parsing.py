"""From a request's body to an order: a job for each prompt, checked against the model. Runs in a helper."""

import hashlib
import secrets
from collections.abc import Sequence
from dataclasses import dataclass

from relay.backend.interface import Sampling
from relay.gateway.api.bodies import MAX_CHOICES, GenerationBody, flatten
from relay.gateway.api.detokenizer import Ending
from relay.gateway.api.order import Order, Prompt, Wording
from relay.gateway.api.served import ServedModel
from relay.gateway.errors import bad_field
from relay.ring.messages import Job

DRAWN_SEED_BITS = 53  # Any more, and a JavaScript client would send back another seed to resume with.


@dataclass(frozen=True, slots=True)
class Ask:
    """What the dialects word differently."""

    prompts: Sequence[Sequence[int]]
    prompt_field: str
    max_tokens: int | None
    logprobs: int | None


def make_order(body: GenerationBody, ask: Ask, model: ServedModel, tenant: str | None) -> Order:
    _check(body, ask, model)
    seed = secrets.randbits(DRAWN_SEED_BITS) if body.seed is None else body.seed
    prediction = model.encode(flatten(body.prediction.content))[: model.context] if body.prediction else []
    prompts: list[Prompt] = []
    for tokens in ask.prompts:
        job = Job(
            tenant=body.user if tenant is None else tenant,
            prompt=tuple(tokens),
            max_tokens=_token_limit(len(tokens), ask, model.context),
            sampling=_sampling(body, seed, ask.logprobs),
            prediction=tuple(prediction),
            speculate=body.speculation == "on",
            trace=body.trace,
        )
        prompts.append(Prompt(job, _ending(body, job.max_tokens, model)))
    resumed = tuple(body.resume.token_ids) if body.resume else ()
    return Order(tuple(prompts), _seeds(seed, body.n), _wording(body), resumed)


def _check(body: GenerationBody, ask: Ask, model: ServedModel) -> None:
    model.check_name(body.model)
    model.check_tokens("logit_bias", map(int, body.logit_bias))
    model.check_tokens("stop_token_ids", body.stop_token_ids)
    for prompt in ask.prompts:
        model.check_tokens(ask.prompt_field, prompt)
    choices = len(ask.prompts) * body.n
    if choices > MAX_CHOICES:
        raise bad_field("n", f"a request may have {MAX_CHOICES} choices over all its prompts")
    if body.prediction and len(ask.prompts) > 1:
        raise bad_field("prediction", "is for one prompt; send each prompt alone")
    if body.resume is None:
        return
    if len(body.resume.token_ids) > model.context:
        raise bad_field("resume", "has more tokens than the context")
    model.check_tokens("resume", body.resume.token_ids)
    if body.resume.system_fingerprint not in (None, model.system_fingerprint):
        problem = f"this gateway's system_fingerprint is {model.system_fingerprint}, so its tokens may differ"
        raise bad_field("resume", problem, "fingerprint_mismatch")
    if choices > 1:
        raise bad_field("resume", "continues one choice; send each choice alone, with its own seed")
    if body.seed is None and body.temperature > 0:
        raise bad_field("seed", "is needed to resume; every chunk of the stream carried it")


def _token_limit(prompt_tokens: int, ask: Ask, context: int) -> int:
    if prompt_tokens == 0:
        raise bad_field(ask.prompt_field, "must hold at least one token")
    room = context - prompt_tokens
    # Clients know these words of OpenAI's, and shorten the conversation when they see them.
    problem = f"This model's maximum context length is {context} tokens, and the prompt has {prompt_tokens}."
    if room < 1:
        raise bad_field(ask.prompt_field, problem, "context_length_exceeded")
    if ask.max_tokens is not None and ask.max_tokens > room:
        raise bad_field("max_tokens", f"{problem} Ask for at most {room}.", "context_length_exceeded")
    return ask.max_tokens or room


def _seeds(seed: int, count: int) -> tuple[int, ...]:
    # Hashed, not counted up: the requests with seeds 1 and 2 should not share choices.
    digests = (hashlib.sha256(f"{seed % 2**64}/{index}".encode()).digest() for index in range(1, count))
    return seed, *(int.from_bytes(digest) % 2**DRAWN_SEED_BITS for digest in digests)


def _sampling(body: GenerationBody, seed: int, logprobs: int | None) -> Sampling:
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
        logprobs=logprobs,
    )


def _ending(body: GenerationBody, max_tokens: int, model: ServedModel) -> Ending:
    return Ending(
        max_tokens,
        stop_tokens=frozenset(body.stop_token_ids).union(() if body.ignore_eos else model.end_tokens),
        stops=(body.stop,) if isinstance(body.stop, str) else tuple(body.stop),
        keep_stop=body.include_stop_str_in_output,
    )


def _wording(body: GenerationBody) -> Wording:
    return Wording(
        stream=body.stream,
        include_usage=bool(body.stream_options.include_usage),
        return_token_ids=body.return_token_ids,
        skip_special_tokens=body.skip_special_tokens,
    )
