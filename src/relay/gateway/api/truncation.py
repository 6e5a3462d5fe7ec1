"""`truncate_prompt_tokens: -1` where the KV cache sets the context, which only the event loop knows.

The cache's size changes with a failover. What must always hold: a stream is resumed from the prompt that it
began with. So a reply whose prompt was cut to the cache has that size after its `system_fingerprint`. For a
`resume` that lacks it, the cluster records each such size before the first stream begins under it.
"""

from collections.abc import Set
from typing import Protocol

from msgspec.structs import replace

from relay.gateway.api.parsed_request import ParsedRequest, Prompt
from relay.gateway.errors import bad_field

_BEFORE_SIZE = "_cut"


def fingerprint_with_cut(fingerprint: str, cut_to: int | None) -> str:
    return f"{fingerprint}{_BEFORE_SIZE}{cut_to}" if cut_to else fingerprint


def cut_in_fingerprint(fingerprint: str) -> int | None:
    size = fingerprint.partition(_BEFORE_SIZE)[2]
    return int(size) if size.isdecimal() and len(size) < 10 else None


class ContextHistory(Protocol):
    """The contexts that a stream may have been fitted to. Both methods raise ApiError."""

    async def record_context(self, context: int) -> None: ...

    async def past_contexts(self, full_context: int) -> Set[int]:
        """With the model's `full_context` if a cache has ever held it, since that one is never recorded."""


class LocalHistory:
    """For a gateway that has no agent, and so no roster."""

    def __init__(self) -> None:
        self._contexts = set[int]()

    async def record_context(self, context: int) -> None:
        self._contexts.add(context)

    async def past_contexts(self, full_context: int) -> Set[int]:
        return {*self._contexts, full_context}


async def fitted(
    request: ParsedRequest, context: int, full_context: int, history: ContextHistory
) -> ParsedRequest:
    """With as much of each prompt as leaves room for the output, if it asks for that."""
    if (asked := request.truncation) is None:
        return request
    needed = asked.output_tokens + max(len(each.job.prompt) for each in request.prompts)
    if asked.context:
        context = asked.context
    elif request.resumed or request.scored_tokens:
        past = {*await history.past_contexts(full_context)} | ({context} & {full_context})
        context = _the_only({min(each, needed) for each in past or {context, full_context}})
    elif context < full_context:
        await history.record_context(context)
    if context >= needed:
        return request
    if (kept := context - asked.output_tokens) < 1:
        raise bad_field("truncate_prompt_tokens", f"must leave between 1 and {context} tokens")
    return replace(request, prompts=tuple(_last(kept, each) for each in request.prompts), cut_to=context)


def _the_only(contexts: Set[int]) -> int:
    if len(contexts) > 1:
        problem = (
            "needs its stream's system_fingerprint, since the KV cache has had several sizes to cut it to"
        )
        raise bad_field("resume", problem)
    return min(contexts)


def _last(kept: int, prompt: Prompt) -> Prompt:
    tokens, sampling = prompt.job.prompt[-kept:], prompt.job.sampling
    lost = len(prompt.job.prompt) - len(tokens)
    sampling = replace(sampling, stop_from=max(0, sampling.stop_from - lost))
    return replace(prompt, job=replace(prompt.job, prompt=tokens, sampling=sampling))
