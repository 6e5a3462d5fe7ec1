"""From a request's body to an order: a job for each choice, checked against the model.

Nothing here touches the cluster, so a long prompt can be prepared off the event loop.
"""

import hashlib
import secrets
from collections.abc import Sequence
from dataclasses import dataclass
from typing import cast

from relay.backend.interface import Sampling
from relay.gateway.api.bodies import MAX_CHOICES, ChatBody, CompletionBody, GenerationBody, flatten
from relay.gateway.api.detokenizer import Detokenizer, Ending
from relay.gateway.api.served import ServedModel
from relay.gateway.errors import bad_field
from relay.ring.messages import Job

DRAWN_SEED_BITS = 53  # Any more, and a JavaScript client would send back another seed to resume with.


@dataclass(frozen=True, slots=True)
class Choice:
    """One of a request's outputs: what a ring is asked for, and what has come of it so far."""

    index: int
    seed: int  # A request for one choice with this seed gives the same output.
    job: Job
    transcript: Detokenizer


@dataclass(frozen=True, slots=True)
class Order:
    """A request that the model can serve."""

    body: GenerationBody
    seed: int
    choices: Sequence[Choice]

    @property
    def prompt_tokens(self) -> int:
        """A prompt counts once, however many choices continue it."""
        return sum(len(choice.job.prompt) for choice in self.choices[:: self.body.n])


@dataclass(frozen=True, slots=True)
class _Ask:
    """What the two APIs word differently."""

    prompts: Sequence[Sequence[int]]
    prompt_field: str
    max_tokens: int | None
    logprobs: int | None


def order_completion(body: CompletionBody, model: ServedModel, tenant: str | None) -> Order:
    is_batch = isinstance(body.prompt, list) and body.prompt and not isinstance(body.prompt[0], int)
    prompts = cast(list[str | list[int]], body.prompt if is_batch else [body.prompt])
    encoded = [_encode_prompt(prompt, body, model) for prompt in prompts]
    return _order(body, _Ask(encoded, "prompt", body.max_tokens, body.logprobs), model, tenant)


def order_chat(body: ChatBody, model: ServedModel, tenant: str | None) -> Order:
    if body.top_logprobs and not body.logprobs:
        raise bad_field("top_logprobs", "needs logprobs to be true")
    prompt = model.encode_chat(body.messages, add_generation_prompt=body.add_generation_prompt)
    max_tokens = body.max_completion_tokens or body.max_tokens
    logprobs = body.top_logprobs if body.logprobs else None
    return _order(body, _Ask([prompt], "messages", max_tokens, logprobs), model, tenant)


def _encode_prompt(prompt: str | list[int], body: CompletionBody, model: ServedModel) -> Sequence[int]:
    if isinstance(prompt, str):
        text = model.fill_in(prompt, body.suffix) if body.suffix else prompt
        return model.encode(text, add_special_tokens=body.add_special_tokens)
    if body.suffix:
        raise bad_field("suffix", "needs the prompt as text, not as token ids")
    return prompt


def _order(body: GenerationBody, ask: _Ask, model: ServedModel, tenant: str | None) -> Order:
    _check(body, ask, model)
    seed = secrets.randbits(DRAWN_SEED_BITS) if body.seed is None else body.seed
    prediction = model.encode(flatten(body.prediction.content))[: model.context] if body.prediction else []
    choices: list[Choice] = []
    for prompt in map(tuple, ask.prompts):
        max_tokens = _token_limit(len(prompt), ask, model.context)
        for own_seed in _seeds(seed, body.n):
            job = Job(
                tenant=body.user if tenant is None else tenant,
                prompt=prompt,
                max_tokens=max_tokens,
                sampling=_sampling(body, own_seed, ask.logprobs),
                prediction=tuple(prediction),
                speculate=body.speculation == "on",
                trace=body.trace,
            )
            choices.append(Choice(len(choices), own_seed, job, _transcript(body, max_tokens, model)))
    return Order(body, seed, choices)


def _check(body: GenerationBody, ask: _Ask, model: ServedModel) -> None:
    model.check_name(body.model)
    model.check_tokens("logit_bias", map(int, body.logit_bias))
    model.check_tokens("stop_token_ids", body.stop_token_ids)
    for prompt in ask.prompts:
        model.check_tokens(ask.prompt_field, prompt)
    choices = len(ask.prompts) * body.n
    if choices > MAX_CHOICES:
        raise bad_field("n", f"a request may have {MAX_CHOICES} choices over all its prompts")
    if body.resume is None:
        return
    model.check_tokens("resume", body.resume.token_ids)
    if body.resume.system_fingerprint not in (None, model.system_fingerprint):
        problem = f"this gateway's system_fingerprint is {model.system_fingerprint}, so its tokens may differ"
        raise bad_field("resume", problem, "fingerprint_mismatch")
    if choices > 1:
        raise bad_field("resume", "continues one choice; send each choice alone, with its own seed")
    if body.seed is None and body.temperature > 0:
        raise bad_field("seed", "is needed to resume; every chunk of the stream carried it")


def _token_limit(prompt_tokens: int, ask: _Ask, context: int) -> int:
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


def _seeds(seed: int, count: int) -> list[int]:
    # Hashed, not counted up: the requests with seeds 1 and 2 should not share choices.
    digests = (hashlib.sha256(f"{seed % 2**64}/{index}".encode()).digest() for index in range(1, count))
    return [seed, *(int.from_bytes(digest) % 2**DRAWN_SEED_BITS for digest in digests)]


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


def _transcript(body: GenerationBody, max_tokens: int, model: ServedModel) -> Detokenizer:
    ending = Ending(
        max_tokens,
        stop_tokens=frozenset(body.stop_token_ids).union(() if body.ignore_eos else model.end_tokens),
        stops=(body.stop,) if isinstance(body.stop, str) else tuple(body.stop),
        keep_stop=body.include_stop_str_in_output,
    )
    transcript = Detokenizer(model.plain_spellings if body.skip_special_tokens else model.spellings, ending)
    if body.resume is not None:
        taken, _ = transcript.take(body.resume.token_ids)
        if len(taken) < len(body.resume.token_ids):
            raise bad_field("resume", f"this request would have ended after {len(taken)} of these tokens")
    return transcript
