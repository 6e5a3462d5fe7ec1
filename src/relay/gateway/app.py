"""The gateway's HTTP application, put together."""

import asyncio
from collections.abc import AsyncIterator, Sequence
from contextlib import asynccontextmanager
from functools import partial
from http import HTTPStatus
from importlib.metadata import version

from fastapi import FastAPI, Request, Response
from prometheus_client import CollectorRegistry, ProcessCollector
from pydantic.json_schema import models_json_schema
from starlette.exceptions import HTTPException
from starlette.middleware.cors import CORSMiddleware

from relay.gateway.access import AgentsWord, CatchUpGate
from relay.gateway.admin import admin_router
from relay.gateway.api.admission import AdmissionControl
from relay.gateway.api.fairness import TurnGate
from relay.gateway.api.preprocessor import Preprocessor
from relay.gateway.api.routes import ROUTES, Api
from relay.gateway.api.served_model import ServedModel
from relay.gateway.browsers import BrowserGate
from relay.gateway.errors import ApiError
from relay.gateway.key_notices import KeyNotices
from relay.gateway.keys import ApiKeys, KeyGate
from relay.gateway.monitoring.request_metrics import RequestMetrics, watch_loop
from relay.gateway.monitoring.ring_metrics import RingMetrics
from relay.gateway.monitoring.routes import monitoring_router
from relay.gateway.rings import Rings


def build_app(
    model: ServedModel,
    preprocessor: Preprocessor,
    cluster: Rings,
    keys: ApiKeys,
    word: AgentsWord | None,
    allowed_origins: Sequence[str],
    *,
    any_host: bool,
) -> FastAPI:
    if keys.file:
        keys.file.look()  # It may have been edited while we waited for the cluster.
    registry = CollectorRegistry()
    ring_metrics = RingMetrics(cluster, model.name)
    registry.register(ring_metrics)
    ProcessCollector(registry=registry)
    key_notices = KeyNotices(keys, registry)

    @asynccontextmanager
    async def lifespan(_: FastAPI) -> AsyncIterator[None]:
        watching = [ring_metrics.follow(), watch_loop(registry), key_notices.follow()]
        chores = [
            asyncio.create_task(each) for each in (*watching, *([keys.file.follow()] if keys.file else []))
        ]
        yield
        for chore in chores:
            chore.cancel()

    # FastAPI's own documentation pages load their scripts from elsewhere.
    app = FastAPI(
        title="Relay", version=version("relay-wan"), lifespan=lifespan, docs_url=None, redoc_url=None
    )
    admissions = AdmissionControl(cluster, model.context, word)
    app.include_router(Api(model, preprocessor, admissions, RequestMetrics(registry, model.name)).router())
    app.include_router(
        monitoring_router(
            cluster, lambda: admissions.context, model.name, model.fingerprint, registry, key_notices.lines
        )
    )
    app.include_router(admin_router(word))
    app.exception_handler(ApiError)(_refuse)
    app.exception_handler(HTTPException)(_refuse_route)
    app.add_middleware(TurnGate)  # A request meets the last of these first.
    app.add_middleware(
        KeyGate, keys, partial(BrowserGate, allowed_origins=allowed_origins, any_host=any_host)
    )
    if word:
        app.add_middleware(CatchUpGate, word)
    if allowed_origins:  # Outermost, because a browser asks for leave without sending the key.
        app.add_middleware(
            CORSMiddleware,
            allow_origins=allowed_origins,
            allow_methods=["GET", "POST"],
            allow_headers=["*"],
            expose_headers=["Retry-After", "X-Request-Id", "X-Relay-Ignored"],
            allow_private_network=True,
        )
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
        [(route.body, "validation") for route in ROUTES.values()], ref_template="#/components/schemas/{model}"
    )
    app.openapi()["components"] = {"schemas": schemas["$defs"]}
