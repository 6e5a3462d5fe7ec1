"""Fits a request to the KV cache that its answer begins under, which only the event loop knows.

The cache's size changes with a failover. What must always hold: a stream is resumed with the prompt and the
room that it began with. So a reply whose prompt `truncate_prompt_tokens: -1` cut to the cache has that size
after its `system_fingerprint`, as has one that may fill the cache. A `resume` with no fingerprint is refused
if the cluster may have cut its prompt. For its room, the cluster's accounts are asked. If they do not know
its answer, that has the whole of the model's context.
"""

import asyncio
import time
from collections.abc import Set
from typing import Protocol

import msgspec
from msgspec.structs import replace

from relay.gateway.api.admission import AdmissionControl
from relay.gateway.api.parsed_request import ParsedRequest, Prompt
from relay.gateway.cores import Cells
from relay.gateway.errors import bad_field
from relay.gateway.interface import CONTEXTS_PATH, ORIGINS_PATH
from relay.gateway.protocol.details import choices_digest, hash_of_prompt, tenants_digest
from relay.gateway.protocol.messages import Ask, Keys

ASK_EVERY_S = 0.5


class ContextHistory(Protocol):
    """What the cluster remembers of its KV caches' sizes. Each method raises ApiError."""

    lag_s: float  # How long an answer that began on another gateway may be unknown.

    async def record_context(self, context: int) -> None: ...

    async def past_contexts(self) -> Set[int]:
        """Those that it has cut prompts to."""

    async def began_under(self, digest: str, max_tokens: int) -> int | None:
        """As in `Detail`, or None if it is not known to have begun that choice."""


class ClustersHistory:
    """Implements `ContextHistory`, by asking a core in the name of one client."""

    lag_s = 5.0

    def __init__(self, cells: Cells, keys: Keys) -> None:
        self._cells, self._keys = cells, keys

    async def record_context(self, context: int) -> None:
        await self._cells.ask(Ask(0, self._keys, CONTEXTS_PATH, "PUT", body=b"%d" % context))

    async def past_contexts(self) -> Set[int]:
        answer = await self._cells.ask(Ask(0, self._keys, CONTEXTS_PATH))
        return msgspec.json.decode(answer.body, type=frozenset[int])

    async def began_under(self, digest: str, max_tokens: int) -> int | None:
        answer = await self._cells.ask(
            Ask(0, self._keys, ORIGINS_PATH, query=digest, body=b"%d" % max_tokens)
        )
        size: int | None = msgspec.json.decode(answer.body, type=int | None)
        return size


async def fitted(
    request: ParsedRequest, model: str, admissions: AdmissionControl, history: ContextHistory
) -> ParsedRequest:
    """With as much of each prompt as leaves room for the output, if it asks for that."""
    if request.is_by_tokens_alone:
        return await _as_it_began(request, model, admissions, history)
    if (asked := request.truncation) is None:
        return request
    if (context := asked.context or admissions.context) >= _uncut_slots(request):
        return request
    if context <= asked.output_tokens:
        raise bad_field("truncate_prompt_tokens", f"must leave between 1 and {context} tokens")
    if not asked.context:
        await history.record_context(context)
    return _cut_to(context, request)


async def _as_it_began(
    request: ParsedRequest, model: str, admissions: AdmissionControl, history: ContextHistory
) -> ParsedRequest:
    if asked := request.truncation:
        cutting = range(asked.output_tokens + 1, _uncut_slots(request))
        if any(each in cutting for each in await history.past_contexts()):
            raise bad_field(
                "resume", "needs its stream's system_fingerprint, which says where its prompt was cut"
            )
    if request.must_fit or not admissions.may_fill_cache(request):
        return request
    until_s = time.monotonic() + history.lag_s
    while (size := await _began_under(request, model, history)) is None:
        if time.monotonic() >= until_s:
            return request
        await asyncio.sleep(ASK_EVERY_S)
    return replace(request, began_under=size or None)


async def _began_under(request: ParsedRequest, model: str, history: ContextHistory) -> int | None:
    job = request.prompts[0].job
    digest = tenants_digest(choices_digest(hash_of_prompt(model, job.prompt), job.sampling), job.tenant)
    size = await history.began_under(digest, job.max_tokens)
    # A size that would cut this prompt is that of another request, which asked for no cut.
    return None if size and size < _uncut_slots(request) else size


def _uncut_slots(request: ParsedRequest) -> int:
    """The least context under which none of its prompts is cut."""
    longest = max(len(each.job.prompt) for each in request.prompts)
    return request.truncation.output_tokens + longest if request.truncation else longest


def _cut_to(context: int, request: ParsedRequest) -> ParsedRequest:
    assert request.truncation
    kept = context - request.truncation.output_tokens
    return replace(request, prompts=tuple(_last(kept, each) for each in request.prompts), cut_to=context)


def _last(kept: int, prompt: Prompt) -> Prompt:
    tokens, sampling = prompt.job.prompt[-kept:], prompt.job.sampling
    lost = len(prompt.job.prompt) - len(tokens)
    sampling = replace(sampling, stop_from=max(0, sampling.stop_from - lost))
    return replace(prompt, job=replace(prompt.job, prompt=tokens, sampling=sampling))
