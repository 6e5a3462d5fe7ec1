"""The routes for clients. Each takes in a body; those that generate then hand over to an `Exchange`."""

import time

from fastapi import APIRouter, Request, Response
from fastapi.responses import JSONResponse

from relay.gateway.api.bodies import Body, ChatBody, CompletionBody, DetokenizeBody, TokenizeBody
from relay.gateway.api.exchange import Exchange
from relay.gateway.api.parsing import order_chat, order_completion
from relay.gateway.api.replies import ChatReply, CompletionReply
from relay.gateway.api.served import ServedModel
from relay.gateway.api.uploads import Uploads
from relay.gateway.errors import bad_field
from relay.gateway.interface import Cluster
from relay.gateway.monitoring.request_metrics import RequestMetrics

BODIES: tuple[type[Body], ...] = (CompletionBody, ChatBody, TokenizeBody, DetokenizeBody)


class Api:
    def __init__(self, model: ServedModel, cluster: Cluster, metrics: RequestMetrics) -> None:
        self._model = model
        self._cluster = cluster
        self._metrics = metrics
        self._started = int(time.time())
        self._uploads = Uploads(model.context)

    def router(self) -> APIRouter:
        router = APIRouter()
        router.get("/v1/models")(self.models)
        router.post("/v1/completions", openapi_extra=_takes(CompletionBody))(self.complete)
        router.post("/v1/chat/completions", openapi_extra=_takes(ChatBody))(self.chat)
        router.post("/tokenize", openapi_extra=_takes(TokenizeBody))(self.tokenize)
        router.post("/detokenize", openapi_extra=_takes(DetokenizeBody))(self.detokenize)
        return router

    async def models(self) -> Response:
        card = {"id": self._model.name, "object": "model", "created": self._started, "owned_by": "relay"}
        return JSONResponse({"object": "list", "data": [card | {"max_model_len": self._model.context}]})

    async def complete(self, request: Request) -> Response:
        tenant = request.scope.get("tenant")
        order = await self._uploads.take(
            request, lambda content: order_completion(CompletionBody.parse(content), self._model, tenant)
        )
        return Exchange(order, CompletionReply(order, self._model), self._cluster, self._metrics)

    async def chat(self, request: Request) -> Response:
        tenant = request.scope.get("tenant")
        order = await self._uploads.take(
            request, lambda content: order_chat(ChatBody.parse(content), self._model, tenant)
        )
        return Exchange(order, ChatReply(order, self._model), self._cluster, self._metrics)

    async def tokenize(self, request: Request) -> Response:
        return await self._uploads.take(request, self._tokenize)

    async def detokenize(self, request: Request) -> Response:
        return await self._uploads.take(request, self._detokenize)

    def _tokenize(self, content: bytes) -> Response:
        body = TokenizeBody.parse(content)
        self._model.check_name(body.model)
        if body.prompt is not None and body.messages is None:
            tokens = self._model.encode(body.prompt, add_special_tokens=body.add_special_tokens)
        elif body.messages is not None and body.prompt is None:
            tokens = self._model.encode_chat(body.messages, add_generation_prompt=body.add_generation_prompt)
        else:
            raise bad_field("prompt", "send either this or messages")
        return JSONResponse({"count": len(tokens), "max_model_len": self._model.context, "tokens": tokens})

    def _detokenize(self, content: bytes) -> Response:
        body = DetokenizeBody.parse(content)
        self._model.check_name(body.model)
        self._model.check_tokens("tokens", body.tokens)
        return JSONResponse({"prompt": self._model.decode(body.tokens)})


def _takes(body: type[Body]) -> dict[str, object]:
    schema = {"$ref": f"#/components/schemas/{body.__name__}"}
    return {"requestBody": {"required": True, "content": {"application/json": {"schema": schema}}}}
