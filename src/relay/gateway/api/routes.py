"""The routes for clients. Each body goes through `Intake`, and each order then to an `Exchange`."""

import time
from collections.abc import Awaitable, Callable
from datetime import UTC, datetime
from typing import Any, NamedTuple

from fastapi import APIRouter, Request, Response
from fastapi.responses import JSONResponse

from relay.gateway.api.admission import Admissions
from relay.gateway.api.bodies import Body
from relay.gateway.api.choice import make_choices
from relay.gateway.api.dialects import chat, completions, infill, messages, response_events, responses, tokens
from relay.gateway.api.exchange import Exchange
from relay.gateway.api.intake import Intake
from relay.gateway.api.order import Answer, Order
from relay.gateway.api.outbox import HeldAnswer
from relay.gateway.api.replies import Json, Reply
from relay.gateway.api.served import ServedModel
from relay.gateway.interface import Cluster
from relay.gateway.monitoring.request_metrics import RequestMetrics


class Route(NamedTuple):
    body: type[Body]
    understand: Callable[[Any, ServedModel, str | None], Order | Answer]
    reply: type[Reply] | None = None  # If it makes orders.

    def prepare(self, content: bytes, model: ServedModel, tenant: str | None) -> Order | Answer:
        return self.understand(self.body.parse(content), model, tenant)


ROUTES = {
    "/v1/completions": Route(
        completions.CompletionBody, completions.order_completion, completions.CompletionReply
    ),
    "/v1/chat/completions": Route(chat.ChatBody, chat.order_chat, chat.ChatReply),
    "/v1/responses": Route(responses.ResponsesBody, responses.order_response, response_events.ResponseReply),
    "/v1/responses/input_tokens": Route(responses.InputTokensBody, responses.count_input_tokens),
    "/v1/messages": Route(messages.MessagesBody, messages.order_message, messages.MessageReply),
    "/v1/messages/count_tokens": Route(messages.CountTokensBody, messages.count_tokens),
    "/infill": Route(infill.InfillBody, infill.order_infill, infill.InfillReply),
    "/tokenize": Route(tokens.TokenizeBody, tokens.tokenize),
    "/detokenize": Route(tokens.DetokenizeBody, tokens.detokenize),
}


def open_intake(model: ServedModel) -> Intake:
    """It forks, so call this before the process has threads or much memory."""
    return Intake(model, {path: route.prepare for path, route in ROUTES.items()})


class Api:
    def __init__(self, model: ServedModel, intake: Intake, cluster: Cluster, metrics: RequestMetrics) -> None:
        self._model, self._intake, self._metrics = model, intake, metrics
        self._admissions = Admissions(cluster)
        self._started = int(time.time())

    def router(self) -> APIRouter:
        router = APIRouter()
        router.get("/v1/models")(self.models)
        router.get("/v1/models/{name:path}")(self.model)
        for path, route in ROUTES.items():
            name = route.understand.__name__
            router.post(path, name=name, openapi_extra=_takes(route.body))(self._handler(path, route))
        return router

    async def models(self) -> Response:
        cards = [self._card(name) for name in self._model.names]
        paging = {"has_more": False, "first_id": cards[0]["id"], "last_id": cards[-1]["id"]}
        return JSONResponse({"object": "list", "data": cards, **paging})

    async def model(self, name: str) -> Response:
        self._model.check_name(name)
        return JSONResponse(self._card(name))

    def _card(self, name: str) -> Json:
        card = {"id": name, "object": "model", "created": self._started, "owned_by": "relay"}
        created_at = datetime.fromtimestamp(self._started, UTC).isoformat()
        for_anthropic = {
            "type": "model",
            "display_name": name,
            "created_at": created_at,
            "lifecycle": "active",
        }
        return card | for_anthropic | {"max_model_len": self._model.context}

    def _handler(self, path: str, route: Route) -> Callable[[Request], Awaitable[Response]]:
        async def handle(request: Request) -> Response:
            arrived_s = time.monotonic()
            order = await self._intake.take(path, request)
            if isinstance(order, Answer):
                return HeldAnswer(order.json, self._admissions.unsent_bytes, request.scope.get("tenant", ""))
            assert route.reply is not None
            self._admissions.check_share(order)
            self._admissions.check_room(order)
            order = self._admissions.fit(order)
            choices = make_choices(order, self._model)
            reply = route.reply(order, choices, self._model)
            return Exchange(order, choices, reply, self._admissions, self._metrics, arrived_s)

        return handle


def _takes(body: type[Body]) -> dict[str, object]:
    schema = {"$ref": f"#/components/schemas/{body.__name__}"}
    return {"requestBody": {"required": True, "content": {"application/json": {"schema": schema}}}}
