"""A front's HTTP application, put together."""

from collections.abc import Sequence
from http import HTTPStatus
from importlib.metadata import version

from fastapi import FastAPI, Request, Response
from pydantic.json_schema import models_json_schema
from starlette.exceptions import HTTPException
from starlette.middleware.cors import CORSMiddleware

from relay.front.admin import admin_router
from relay.front.http.browsers import BrowserRules
from relay.front.http.key_gate import KeyGate
from relay.front.http.shedding import Room, Shedding
from relay.front.models.registry import Models
from relay.front.monitoring.routes import monitoring_router
from relay.front.reply.receipts import Receipts
from relay.front.routes import ROUTES, Api
from relay.gateway.errors import ApiError
from relay.gateway.fairness import TurnGate


def build_app(models: Models, room: Room, allowed_origins: Sequence[str], *, any_host: bool) -> FastAPI:
    coordinators = models.coordinators
    # FastAPI's own documentation pages load their scripts from elsewhere.
    app = FastAPI(title="Relay", version=version("relay-wan"), docs_url=None, redoc_url=None)
    app.include_router(Api(models).router())
    app.include_router(monitoring_router(coordinators, models.metrics))
    app.include_router(admin_router(coordinators))
    app.exception_handler(ApiError)(_refuse)
    app.exception_handler(HTTPException)(_refuse_route)
    app.add_middleware(TurnGate)  # A request meets the last of these first.
    app.add_middleware(KeyGate, coordinators, BrowserRules(allowed_origins, any_host=any_host))
    app.add_middleware(Receipts, models.coordinators, ROUTES)
    app.add_middleware(Shedding, room, ROUTES, models.metrics.count_shed)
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
