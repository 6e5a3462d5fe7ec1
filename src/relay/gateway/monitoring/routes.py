"""The routes for operators: health, status, metrics and the live page."""

import msgspec
from fastapi import APIRouter, Request, Response
from fastapi.responses import HTMLResponse, JSONResponse
from prometheus_client import CONTENT_TYPE_PLAIN_0_0_4, CollectorRegistry, generate_latest

from relay.gateway.errors import not_serving
from relay.gateway.interface import Cluster
from relay.gateway.keys import OPERATOR
from relay.gateway.live_page import live_page
from relay.gateway.monitoring.kill_button import kill_router
from relay.gateway.monitoring.status import describe


def monitoring_router(
    cluster: Cluster, model: str, fingerprint: str, registry: CollectorRegistry
) -> APIRouter:
    # Each route is a coroutine because FastAPI would run a function on a thread, and `cluster` is the loop's.
    router = APIRouter()

    @router.get("/health")
    async def health(request: Request) -> Response:
        if problem := cluster.problem:
            is_operator = request.scope.get("tenant", OPERATOR) == OPERATOR  # With no keys, everyone is.
            return not_serving(problem, to_operator=is_operator).response()
        return JSONResponse({"status": "ok"})

    @router.get("/status")
    async def status() -> Response:
        return Response(
            msgspec.json.encode(describe(cluster, model, fingerprint)),
            media_type="application/json",
        )

    @router.get("/metrics")
    async def metrics() -> Response:
        return Response(generate_latest(registry), media_type=CONTENT_TYPE_PLAIN_0_0_4)

    @router.get("/", include_in_schema=False)
    async def page() -> Response:
        return HTMLResponse(live_page())

    if cluster.emulated:
        router.include_router(kill_router(cluster))
    return router
