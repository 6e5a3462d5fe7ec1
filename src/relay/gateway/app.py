"""The gateway's HTTP application, put together."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from http import HTTPStatus

from fastapi import FastAPI, Request, Response
from prometheus_client import CollectorRegistry, ProcessCollector
from pydantic.json_schema import models_json_schema
from starlette.exceptions import HTTPException

from relay.gateway.api.routes import BODIES, Api
from relay.gateway.api.served import ServedModel
from relay.gateway.errors import ApiError
from relay.gateway.interface import Cluster
from relay.gateway.keys import ApiKeys, KeyGate
from relay.gateway.monitoring.request_metrics import RequestMetrics
from relay.gateway.monitoring.ring_metrics import RingMetrics
from relay.gateway.monitoring.routes import insight_router


def build_app(model: ServedModel, cluster: Cluster, keys: ApiKeys | None) -> FastAPI:
    registry = CollectorRegistry()
    ring_metrics = RingMetrics(cluster, model.name)
    registry.register(ring_metrics)
    ProcessCollector(registry=registry)

    @asynccontextmanager
    async def lifespan(_: FastAPI) -> AsyncIterator[None]:
        following = asyncio.create_task(ring_metrics.follow())
        yield
        following.cancel()

    # FastAPI's own documentation pages load their scripts from elsewhere.
    app = FastAPI(title="Relay", lifespan=lifespan, docs_url=None, redoc_url=None)
    app.include_router(Api(model, cluster, RequestMetrics(registry, model.name)).router())
    app.include_router(insight_router(cluster, model.name, registry))
    app.exception_handler(ApiError)(_refuse)
    app.exception_handler(HTTPException)(_refuse_route)
    if keys is not None:
        app.add_middleware(KeyGate, keys)
    _document_bodies(app)
    return app


async def _refuse(_: Request, error: ApiError) -> Response:
    return error.response()


async def _refuse_route(request: Request, error: HTTPException) -> Response:
    """An unknown path or method gets the same error object as any other refusal."""
    code = HTTPStatus(error.status_code).name.lower()
    message = f"{error.detail}: {request.method} {request.scope['path']}"
    response = ApiError(error.status_code, code, message).response()
    response.headers.update(error.headers or {})
    return response


def _document_bodies(app: FastAPI) -> None:
    """The routes parse their own bodies, so FastAPI does not know their schemas."""
    _, schemas = models_json_schema(
        [(body, "validation") for body in BODIES], ref_template="#/components/schemas/{model}"
    )
    app.openapi()["components"] = {"schemas": schemas["$defs"]}
