"""`truncate_prompt_tokens: -1` where the KV cache sets the context, which only the event loop knows.

The cache's size changes with a failover. What must always hold: a stream is resumed from the prompt that it
began with. So a reply whose prompt was cut to the cache has that size after its `system_fingerprint`, as has
one that may fill the cache. A `resume` that lacks it is cut to the model's context, and is refused if the
cluster may have cut it shorter.
"""

from collections.abc import Set
from typing import Protocol

import msgspec
from msgspec.structs import replace

from relay.gateway.api.parsed_request import ParsedRequest, Prompt
from relay.gateway.cores import Cells
from relay.gateway.errors import bad_field
from relay.gateway.interface import CONTEXTS_PATH
from relay.gateway.protocol.messages import Ask, Keys

_BEFORE_SIZE = "_cut"


def fingerprint_with_cut(fingerprint: str, cut_to: int | None) -> str:
    return f"{fingerprint}{_BEFORE_SIZE}{cut_to}" if cut_to else fingerprint


def without_cut(fingerprint: str) -> str:
    return fingerprint.partition(_BEFORE_SIZE)[0]


def cut_in_fingerprint(fingerprint: str) -> int | None:
    size = fingerprint.partition(_BEFORE_SIZE)[2]
    return int(size) if size.isdecimal() and len(size) < 10 else None


class ContextHistory(Protocol):
    """The sizes of KV cache that the cluster has cut prompts to. Both methods raise ApiError."""

    async def record_context(self, context: int) -> None: ...

    async def past_contexts(self) -> Set[int]: ...


class ClustersHistory:
    """Implements `ContextHistory`, by asking a core in the name of one client."""

    def __init__(self, cells: Cells, keys: Keys) -> None:
        self._cells, self._keys = cells, keys

    async def record_context(self, context: int) -> None:
        await self._cells.ask(Ask(0, self._keys, CONTEXTS_PATH, "PUT", body=b"%d" % context))

    async def past_contexts(self) -> Set[int]:
        answer = await self._cells.ask(Ask(0, self._keys, CONTEXTS_PATH))
        return msgspec.json.decode(answer.body, type=frozenset[int])


async def fitted(request: ParsedRequest, context: int, history: ContextHistory) -> ParsedRequest:
    """With as much of each prompt as leaves room for the output, if it asks for that."""
    if (asked := request.truncation) is None:
        return request
    needed = asked.output_tokens + max(len(each.job.prompt) for each in request.prompts)
    if not asked.context and (request.resumed or request.scored_tokens):
        if min(await history.past_contexts(), default=needed) < needed:
            raise bad_field(
                "resume", "needs its stream's system_fingerprint, which says where its prompt was cut"
            )
        return request
    if (context := asked.context or context) >= needed:
        return request
    if (kept := context - asked.output_tokens) < 1:
        raise bad_field("truncate_prompt_tokens", f"must leave between 1 and {context} tokens")
    if not asked.context:
        await history.record_context(context)
    return replace(request, prompts=tuple(_last(kept, each) for each in request.prompts), cut_to=context)


def _last(kept: int, prompt: Prompt) -> Prompt:
    tokens, sampling = prompt.job.prompt[-kept:], prompt.job.sampling
    lost = len(prompt.job.prompt) - len(tokens)
    sampling = replace(sampling, stop_from=max(0, sampling.stop_from - lost))
    return replace(prompt, job=replace(prompt.job, prompt=tokens, sampling=sampling))
