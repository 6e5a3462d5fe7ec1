"""The routes for clients. A body goes through the `Preprocessor`, and then to a `RequestHandler`."""

import time
from collections.abc import Awaitable, Callable
from datetime import UTC, datetime
from functools import partial
from typing import Any, NamedTuple

import msgspec
from fastapi import APIRouter, Request, Response
from fastapi.responses import JSONResponse
from msgspec.structs import replace

from relay.gateway.api.admission import AdmissionControl
from relay.gateway.api.bodies import SamplingBody
from relay.gateway.api.choice import make_choices
from relay.gateway.api.dialects import (
    chat,
    completions,
    llama_cpp,
    messages,
    response_events,
    responses,
    tokens,
)
from relay.gateway.api.fairness import time_sliced
from relay.gateway.api.fields import Body
from relay.gateway.api.parsed_request import DirectReply, ParsedRequest, ignored_header
from relay.gateway.api.preprocessor import Preprocessor
from relay.gateway.api.replies import Json, Reply, encode
from relay.gateway.api.request_handler import RequestHandler
from relay.gateway.api.send_buffer import DirectResponse
from relay.gateway.api.served_model import ServedModel
from relay.gateway.api.tools.checks import flaw_under_schema
from relay.gateway.api.truncation import ClustersHistory, fitted
from relay.gateway.errors import ApiError
from relay.gateway.monitoring.request_metrics import RequestMetrics

_SCHEMA_CHECK = "schema check"  # Work for the preprocessor's helpers that is no route.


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
        return self.parse(body, model, tenant).ignoring(*body.ignored())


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


def open_preprocessor(model: ServedModel) -> Preprocessor:
    """It forks, so call this before the process has threads or much memory."""
    routes = {path: route.prepare for path, route in ROUTES.items()}
    with_media = {path for path, route in ROUTES.items() if route.has_history}
    return Preprocessor(model, {**routes, _SCHEMA_CHECK: _answer_schema_question}, with_media)


def _answer_schema_question(question: bytes, _model: ServedModel, _tenant: str | None) -> DirectReply:
    return DirectReply(encode(flaw_under_schema(question)))


class Api:
    def __init__(
        self,
        model: ServedModel,
        preprocessor: Preprocessor,
        admissions: AdmissionControl,
        metrics: RequestMetrics,
    ) -> None:
        self._model, self._preprocessor, self._metrics = model, preprocessor, metrics
        self._admissions = admissions
        self._started = int(time.time())

    def router(self) -> APIRouter:
        router = APIRouter()
        router.get("/v1/models")(self.models)
        router.get("/v1/models/{name:path}")(self.model)
        router.get("/props")(self.properties)
        router.get("/tokenizer_info")(self.tokenizer_info)
        for path, route in ROUTES.items():
            name = route.parse.__name__
            router.post(path, name=name, openapi_extra=_takes(route.body))(self._handler(path, route))
        return router

    async def models(self) -> Response:
        cards = [self._card(name) for name in self._model.names]
        paging = {"has_more": False, "first_id": cards[0]["id"], "last_id": cards[-1]["id"]}
        return JSONResponse({"object": "list", "data": cards, **paging})

    async def model(self, name: str) -> Response:
        self._model.check_name(name)
        return JSONResponse(self._card(name))

    async def properties(self) -> Response:
        return JSONResponse(llama_cpp.properties(self._model, self._admissions.context))

    async def tokenizer_info(self) -> Response:
        limits = {"model_max_length": self._admissions.context, "chat_template": self._model.template_source}
        return JSONResponse({"eos_token": None} | self._model.special_tokens | limits)

    def _card(self, name: str) -> Json:
        card = {"id": name, "object": "model", "created": self._started, "owned_by": "relay"}
        created_at = datetime.fromtimestamp(self._started, UTC).isoformat()
        for_anthropic = {
            "type": "model",
            "display_name": name,
            "created_at": created_at,
            "lifecycle": "active",
        }
        return card | for_anthropic | {"max_model_len": self._admissions.context}

    def _handler(self, path: str, route: Route) -> Callable[[Request], Awaitable[Response]]:
        async def handle(request: Request) -> Response:
            arrived_s = time.monotonic()
            parsed = await self._preprocessor.take(path, request)
            if isinstance(parsed, DirectReply):
                json = parsed.completed(self._admissions.context)
                whole = DirectResponse(json, self._admissions.unsent_bytes, request.scope.get("tenant", ""))
                whole.headers.update(ignored_header(parsed.ignored))
                return whole
            assert route.reply is not None
            if parsed.truncation:
                self._admissions.check_share(parsed)
                with self._admissions.counting(parsed):  # It may wait for the other gateways.
                    history = ClustersHistory(self._admissions.cluster, request.scope["keys"])
                    parsed = await self._with_echoes_cut(
                        await fitted(parsed, self._admissions.context, history)
                    )
            self._admissions.check_share(parsed)
            self._admissions.check_room(parsed)
            choices = make_choices(parsed, self._model)
            reply = route.reply(parsed, choices, self._model)
            check = partial(self._check_schema, parsed.tenant)
            return RequestHandler(parsed, choices, reply, check, self._admissions, self._metrics, arrived_s)

        return handle

    async def _with_echoes_cut(self, request: ParsedRequest) -> ParsedRequest:
        if not (request.cut_to and request.options.echoes_prompt):
            return request
        prompts = [
            replace(prompt, echo=self._model.decode(prompt.job.prompt))
            async for prompt in time_sliced(request.prompts, request.tenant)
        ]
        return replace(request, prompts=tuple(prompts))

    async def _check_schema(self, tenant: str, question: bytes) -> str | None:
        try:
            answer = await self._preprocessor.prepare(_SCHEMA_CHECK, tenant, bytearray(question))
        except ApiError as error:
            if error.code == "too_costly":  # It would be so on every gateway.
                problem = "The output takes too much time or memory to check against its schema. Simplify it."
                raise ApiError(400, error.code, problem) from None
            problem = f"This gateway could not check the output against its schema ({error.code})."
            raise ApiError(503, "unavailable", f"{problem} It can be resumed.") from None
        assert isinstance(answer, DirectReply)
        flaw: str | None = msgspec.json.decode(answer.json)
        return flaw


def _takes(body: type[Body]) -> dict[str, object]:
    schema = {"$ref": f"#/components/schemas/{body.__name__}"}
    return {"requestBody": {"required": True, "content": {"application/json": {"schema": schema}}}}
