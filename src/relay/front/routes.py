"""The routes for clients. A body goes through its model's `Preprocessor`, then to a `RequestHandler`."""

import time
from collections.abc import Awaitable, Callable
from datetime import UTC, datetime
from functools import partial
from typing import Any, NamedTuple

import msgspec
from fastapi import APIRouter, Request, Response
from fastapi.responses import JSONResponse

from relay.front.body.addressee import Addressee
from relay.front.body.bodies import SamplingBody
from relay.front.body.fields import INVALID_UNICODE, Body
from relay.front.dialects import (
    chat,
    completions,
    llama_cpp,
    messages,
    response_events,
    responses,
    tokens,
)
from relay.front.models.open_model import OpenModel
from relay.front.models.registry import Models
from relay.front.prompt.served_model import ServedModel
from relay.front.reply.choice import make_choices
from relay.front.reply.replies import Json, Reply, encode
from relay.front.reply.send_buffer import DirectResponse
from relay.front.request.parsed_request import DirectReply, ParsedRequest, ignored_header
from relay.front.request.preprocessor import ECHOES, SCHEMA_CHECK, Preprocessor, Uploads, body_limit_bytes
from relay.front.request_handler import RequestHandler
from relay.front.tools.checks import flaw_under_schema
from relay.gateway.errors import bad_field, not_serving
from relay.gateway.interface import DRAINING
from relay.gateway.protocol.messages import Ask


class Route(NamedTuple):
    body: type[Body]
    parse: Callable[[Any, ServedModel, str | None], ParsedRequest | DirectReply]
    reply: type[Reply] | None = None  # None if `parse` returns a `DirectReply`.

    @property
    def has_history(self) -> bool:
        return self.body is not tokens.TokenizeBody and bool(
            {"messages", "input"} & {*self.body.model_fields}
        )

    def prepare(self, content: bytes, model: ServedModel, tenant: str | None) -> ParsedRequest | DirectReply:
        if isinstance(body := self.body.parse(content), SamplingBody):
            body = body.model_copy(update=model.sampling_defaults | body.asked())
        parsed, ignored = self.parse(body, model, tenant), list(body.ignored())
        name = parsed.tenant if tenant is None and isinstance(parsed, ParsedRequest) else ""
        # Every broken character is read as that one, so two callers could get one name.
        if INVALID_UNICODE in ignored and "\ufffd" in name:
            raise bad_field("user", "a tenant's name may have no broken character")
        return parsed.ignoring(*ignored)


ROUTES = {
    "/v1/completions": Route(
        completions.CompletionBody, completions.parse_completion, completions.CompletionReply
    ),
    "/v1/chat/completions": Route(chat.ChatBody, chat.parse_chat, chat.ChatReply),
    "/v1/responses": Route(responses.ResponsesBody, responses.parse_response, response_events.ResponseReply),
    "/v1/responses/input_tokens": Route(responses.InputTokensBody, responses.count_input_tokens),
    "/v1/messages": Route(messages.MessagesBody, messages.parse_message, messages.MessageReply),
    "/v1/messages/count_tokens": Route(messages.CountTokensBody, messages.count_tokens),
    "/completion": Route(llama_cpp.PlainBody, llama_cpp.parse_plain, llama_cpp.PlainReply),
    "/infill": Route(llama_cpp.InfillBody, llama_cpp.parse_infill, llama_cpp.PlainReply),
    "/tokenize": Route(tokens.TokenizeBody, tokens.tokenize),
    "/detokenize": Route(tokens.DetokenizeBody, tokens.detokenize),
}


def open_preprocessor(load: Callable[[], ServedModel]) -> Preprocessor:
    routes = {path: route.prepare for path, route in ROUTES.items()}
    with_media = {path for path, route in ROUTES.items() if route.has_history}
    return Preprocessor(load, {**routes, SCHEMA_CHECK: _answer_schema_question, ECHOES: _echoes}, with_media)


def _echoes(prompts: bytes, model: ServedModel, _tenant: str | None) -> DirectReply:
    return DirectReply(encode([model.decode(each) for each in msgspec.msgpack.decode(prompts)]))


def _answer_schema_question(question: bytes, _model: ServedModel, _tenant: str | None) -> DirectReply:
    return DirectReply(encode(flaw_under_schema(question)))


class Api:
    def __init__(self, models: Models) -> None:
        self._models, self._uploads = models, Uploads()

    def router(self) -> APIRouter:
        router = APIRouter()
        router.get("/health")(self.health)
        router.get("/v1/models")(self.models)
        router.get("/v1/models/{name:path}")(self.model)
        router.get("/props")(self.properties)
        router.get("/tokenizer_info")(self.tokenizer_info)
        for path, route in ROUTES.items():
            name = route.parse.__name__
            router.post(path, name=name, openapi_extra=_takes(route.body))(self._handler(path, route))
        return router

    async def health(self, request: Request, model: str | None = None) -> Response:
        """Of that model, or else of any. A load balancer must not give up the others for one that is down."""
        if self._models.coordinators.is_stopping:
            raise not_serving(DRAINING, to_operator=False)
        chosen = await self._models.named(model or self._models.first_that_is_up)
        answer = await chosen.admissions.cluster.ask(Ask(0, request.scope["keys"], "/health"))
        return Response(answer.body, media_type=answer.content_type)

    async def models(self) -> Response:
        cards = [_card(name, model) for model in await self._models.listed() for name in model.facts.names]
        paging = {"has_more": False, "first_id": cards[0]["id"], "last_id": cards[-1]["id"]}
        return JSONResponse({"object": "list", "data": cards, **paging})

    async def model(self, name: str) -> Response:
        return JSONResponse(_card(name, await self._models.named(name)))

    async def properties(self, model: str | None = None) -> Response:
        chosen = await self._described(model)
        return JSONResponse(llama_cpp.properties(chosen.facts, chosen.admissions.context))

    async def tokenizer_info(self, model: str | None = None) -> Response:
        facts = (chosen := await self._described(model)).facts
        limits = {"model_max_length": chosen.admissions.context, "chat_template": facts.template_source}
        return JSONResponse({"eos_token": None} | facts.special_tokens | limits)

    async def _described(self, name: str | None) -> OpenModel:
        chosen = await self._models.choose(Addressee(name))
        chosen.facts.check_name(name or None)
        return chosen

    def _handler(self, path: str, route: Route) -> Callable[[Request], Awaitable[Response]]:
        async def handle(request: Request) -> Response:
            arrived_s, tenant = time.monotonic(), request.scope.get("tenant")
            limit_bytes = body_limit_bytes(self._models.longest_context, with_media=route.has_history)
            async with self._uploads.taken(request, limit_bytes) as content:
                model, parsed = await self._models.prepare(path, tenant, content)
            admissions = model.admissions
            if isinstance(parsed, DirectReply):
                json = parsed.completed(admissions.context)
                whole = DirectResponse(json, admissions.unsent_bytes, tenant or "")
                whole.headers.update(ignored_header(parsed.ignored))
                return whole
            assert route.reply is not None
            parsed = admissions.fitted(parsed)
            if parsed.cut_to:
                admissions.check_share(parsed)
                with admissions.counting(parsed):  # It may wait for a helper.
                    parsed = await model.with_echoes_cut(parsed)
            admissions.check_share(parsed)
            parsed = admissions.with_room(parsed)
            choices = make_choices(parsed, model.facts)
            reply = route.reply(parsed, choices, model.facts)
            check = partial(model.check_schema, parsed.tenant)
            return RequestHandler(parsed, choices, reply, check, admissions, model.metrics, arrived_s)

        return handle


def _card(name: str, model: OpenModel) -> Json:
    card = {"id": name, "object": "model", "created": model.opened, "owned_by": "relay"}
    created_at = datetime.fromtimestamp(model.opened, UTC).isoformat()
    for_anthropic = {"type": "model", "display_name": name, "created_at": created_at, "lifecycle": "active"}
    return card | for_anthropic | {"max_model_len": model.admissions.context}


def _takes(body: type[Body]) -> dict[str, object]:
    schema = {"$ref": f"#/components/schemas/{body.__name__}"}
    return {"requestBody": {"required": True, "content": {"application/json": {"schema": schema}}}}
