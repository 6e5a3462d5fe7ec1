"""Reads a request's body within its tenant's share of memory, and has the process pool parse and tokenize it.

What must always hold: the event loop never parses a body, so no body can stall other streams.
"""

import asyncio
import re
from collections.abc import AsyncIterator, Callable, Container, Mapping
from contextlib import asynccontextmanager
from dataclasses import fields
from functools import cache, partial
from typing import NamedTuple

import msgspec
import structlog
from starlette.requests import ClientDisconnect, Request

from relay.errors import UserError
from relay.front.body.addressee import Addressee, addressee_of
from relay.front.prompt.served_model import ModelFacts, ServedModel
from relay.front.request.parsed_request import DirectReply, ParsedRequest
from relay.gateway.errors import ApiError
from relay.gateway.fairness import TenantShares, Turns
from relay.gateway.process_pool import ProcessPool, TooCostly, longest_s
from relay.grammar.lark.grammars import grammars_of
from relay.system.processes import return_freed_memory

# Tokenizing takes nearly 200 times a text's size in memory, so a body gets only what the context can use.
BODY_BYTES_PER_POSITION = 32
MIN_BODY_LIMIT_BYTES = 2**20
MAX_MEDIA_BYTES = 32 * 2**20  # A history's pictures and files, besides. Anthropic's clients keep within it.
MAX_UPLOAD_S = 30.0
ALL_BODIES_BYTES = 128 * 2**20  # Arriving, or waiting for a helper. A tenant alone may have half.
REQUEST_OVERHEAD_BYTES = 16 * 2**10  # So that empty bodies count too.
SHORT_BODY_BYTES = 64 * 2**10
HELPERS_FOR_A_LANE = 2  # A long body takes both, for the memory that it needs.
SCHEMA_CHECK, ECHOES = "schema check", "echoes"  # Work for the helpers that is no route, and has no body.

_BASE64 = re.compile(rb'[",][A-Za-z0-9+/=\\]{256,}+')  # All of a string, or the rest of a `data:` URL.
_USER = re.compile(rb'"user"\s{0,8}:\s{0,8}"([^"]{0,256})"')

# A route's work in a helper, given the body, the model and the tenant of the request's key.
Prepare = Callable[[bytes, ServedModel, str | None], ParsedRequest | DirectReply]

log = structlog.get_logger()


class _Lane(NamedTuple):
    """The unit of fairness. Long bodies have a lane of their own, so they never crowd out short ones."""

    tenant: str | bytes | None
    is_long: bool


class _Refusal(msgspec.Struct, tag=True):
    status: int
    code: str
    message: str
    param: str | None = None


class Label(NamedTuple):
    """What a helper is told with each body, since it may have changed after the helper was forked."""

    names: tuple[str, ...]
    fingerprint: str
    guess: Addressee | None = None  # If the body has another, the helper answers with that alone.


_decode_question = msgspec.msgpack.Decoder(tuple[str, str | None, Label, bytes]).decode
_decode_answer = msgspec.msgpack.Decoder(ParsedRequest | DirectReply | Addressee | _Refusal).decode
_decode_loaded = msgspec.msgpack.Decoder(ModelFacts | str).decode


class Uploads:
    """The bodies that a front holds, for whichever model."""

    def __init__(self) -> None:
        self._bodies = TenantShares()

    @asynccontextmanager
    async def taken(self, request: Request, limit_bytes: int) -> AsyncIterator[bytearray]:
        declared_bytes = int(request.headers.get("content-length", limit_bytes))
        lane = _Lane(request.scope.get("tenant"), declared_bytes > SHORT_BODY_BYTES)
        content = bytearray()
        try:
            with self._bodies.holding(lane, REQUEST_OVERHEAD_BYTES):
                await self._read(request, lane, content, limit_bytes)
                yield content
        finally:
            self._bodies.add(lane, -len(content))
            content.clear()  # A refusal's traceback would keep it until the next collection.

    async def _read(self, request: Request, lane: _Lane, content: bytearray, limit_bytes: int) -> None:
        try:
            async with asyncio.timeout(MAX_UPLOAD_S):
                self._check_share(lane)
                async for part in request.stream():
                    content += part
                    self._bodies.add(lane, len(part))
                    _check_size(len(content), limit_bytes)
                    self._check_share(lane)
        except (TimeoutError, ClientDisconnect):
            raise ApiError(408, "body_incomplete", f"A body must arrive within {MAX_UPLOAD_S:g} s.") from None

    def _check_share(self, lane: _Lane) -> None:
        if self._bodies.is_over_share(lane, ALL_BODIES_BYTES):
            raise ApiError(429, "full", "Too many of your requests are arriving at once. Try again shortly.")


class Preprocessor:
    """One model's. Its pool loads the model, so that the event loop goes on meanwhile."""

    def __init__(
        self, load: Callable[[], ServedModel], routes: Mapping[str, Prepare], with_media: Container[str]
    ) -> None:
        load = cache(load)
        self._pool = ProcessPool(partial(_work, load, routes, with_media), partial(_load, load))
        self._turns = Turns(HELPERS_FOR_A_LANE)
        self._limit_bytes = MIN_BODY_LIMIT_BYTES

    async def loaded(self) -> ModelFacts:
        """Raises UserError, and is then closed."""
        said = await self._pool.loaded()
        facts: ModelFacts | str = _decode_loaded(said) if said else "the process that was loading it is lost"
        if isinstance(facts, str):
            self.close()
            raise UserError(facts)
        self._limit_bytes = body_limit_bytes(facts.context)
        return facts

    def close(self) -> None:
        self._pool.close()

    async def prepare(
        self, route: str, tenant: str | None, label: Label, content: bytearray
    ) -> ParsedRequest | DirectReply | Addressee:
        is_long = len(content) > SHORT_BODY_BYTES
        lane = _Lane(tenant if tenant is not None or is_long else _claimed_user(content), is_long)
        turn = self._turns.take(lane, HELPERS_FOR_A_LANE if is_long else 1)
        try:
            async with asyncio.timeout(longest_s(len(content), self._limit_bytes)), turn:
                question = msgspec.msgpack.encode((route, tenant, label, content))
                reply = await self._pool.run(question, self._limit_bytes)
        except TooCostly:
            raise ApiError(*_TOO_COSTLY) from None
        except TimeoutError:
            raise ApiError(503, "unavailable", "This gateway is too slow just now. Try again.") from None
        answer: ParsedRequest | DirectReply | Addressee | _Refusal = _decode_answer(reply)
        if isinstance(answer, _Refusal):
            raise ApiError(answer.status, answer.code, answer.message, answer.param)
        return answer


_BESIDES_MEDIA = ", besides pictures and files"
_TOO_COSTLY = (400, "too_costly", "This request takes too much time or memory to prepare. Simplify it.")


def body_limit_bytes(context: int, *, with_media: bool = False) -> int:
    return max(MIN_BODY_LIMIT_BYTES, context * BODY_BYTES_PER_POSITION) + MAX_MEDIA_BYTES * with_media


def _check_size(body_bytes: int, limit_bytes: int, but: str = "") -> None:
    if body_bytes > limit_bytes:
        problem = f"The prompt is too long: a body may have {limit_bytes} bytes at most{but}."
        raise ApiError(413, "body_too_large", problem)


def _claimed_user(content: bytearray) -> bytes | None:
    """Without API keys, `user` names the tenant. This quick search only picks the body's queue."""
    return bytes(found[1]) if (found := _USER.search(content)) else None


def _with_media(
    prepare: Prepare, content: bytes, model: ServedModel, tenant: str | None
) -> ParsedRequest | DirectReply:
    """Holds a body to its limit, but for the base64 that is thrown away."""
    if len(content) <= (limit_bytes := body_limit_bytes(model.context)):
        return prepare(content, model, tenant)
    media_bytes = sum(found.end() - found.start() for found in _BASE64.finditer(content))
    _check_size(len(content) - media_bytes, limit_bytes, _BESIDES_MEDIA)
    if isinstance(answer := prepare(content, model, tenant), ParsedRequest):
        _check_size(answer.kept_bytes, limit_bytes, _BESIDES_MEDIA)
    return answer


def _load(load: Callable[[], ServedModel]) -> bytes:
    """Runs in the helpers' parent."""
    try:
        grammars_of((model := load()).checkpoint)  # Other models may have pushed it out of that cache.
    except Exception as error:  # Whatever it is, the other models go on.
        return msgspec.msgpack.encode(str(error) or repr(error))
    return_freed_memory()
    return msgspec.msgpack.encode({each.name: getattr(model, each.name) for each in fields(ModelFacts)})


def _work(
    load: Callable[[], ServedModel],
    routes: Mapping[str, Prepare],
    with_media: Container[str],
    question: bytes,
) -> bytes:
    """Runs in the process pool."""
    route, tenant, label, content = _decode_question(question)
    answer: ParsedRequest | DirectReply | _Refusal
    try:
        if label.guess and (addressee := addressee_of(content)) != label.guess:
            return msgspec.msgpack.encode(addressee)
        (model := load()).relabel(label.names, label.fingerprint)
        if route not in (SCHEMA_CHECK, ECHOES):
            _check_size(len(content), body_limit_bytes(model.context, with_media=route in with_media))
        prepare = partial(_with_media, routes[route]) if route in with_media else routes[route]
        answer = prepare(content, model, tenant)
    except ApiError as error:
        answer = _Refusal(error.status, error.code, str(error)[:2000], error.param and error.param[:256])
    except (MemoryError, RecursionError):
        answer = _Refusal(*_TOO_COSTLY)
    except Exception:
        log.exception("request failed", route=route)
        answer = _Refusal(500, "internal_error", "The gateway failed. Its log has more.")
    return msgspec.msgpack.encode(answer)
