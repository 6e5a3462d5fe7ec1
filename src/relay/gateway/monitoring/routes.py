"""The routes for operators: health, status, metrics and the live page."""

import asyncio
from collections.abc import Callable
from subprocess import DEVNULL

import msgspec
from fastapi import APIRouter, Request, Response
from fastapi.responses import HTMLResponse, JSONResponse
from msgspec.structs import replace
from prometheus_client import CONTENT_TYPE_PLAIN_0_0_4, CollectorRegistry, generate_latest

from relay.control.joining.keyring import OPERATOR
from relay.gateway.errors import ApiError, not_serving
from relay.gateway.live_page import live_page
from relay.gateway.monitoring.status import describe, list_nodes
from relay.gateway.rings import Rings
from relay.processes import LOOPBACK, RELAY
from relay.transport.tcp import is_own


def monitoring_router(
    cluster: Rings,
    context: Callable[[], int],
    model: str,
    fingerprint: str,
    registry: CollectorRegistry,
    notices: Callable[[], list[str]],
) -> APIRouter:
    # Each route is a coroutine because FastAPI would run a function on a thread, and `cluster` is the loop's.
    router = APIRouter()

    @router.get("/health")
    async def health(request: Request) -> Response:
        if problem := cluster.problem:
            is_operator = request.scope.get("tenant", OPERATOR) == OPERATOR  # With no keys, everyone is.
            return not_serving(problem, to_operator=is_operator).response()
        return JSONResponse({"status": "ok", "max_model_len": context()})

    @router.get("/status")
    async def status() -> Response:
        return Response(
            msgspec.json.encode(replace(describe(cluster, model, fingerprint), notices=notices())),
            media_type="application/json",
        )

    @router.get("/metrics")
    async def metrics() -> Response:
        return Response(generate_latest(registry), media_type=CONTENT_TYPE_PLAIN_0_0_4)

    @router.get("/", include_in_schema=False)
    async def page() -> Response:
        return HTMLResponse(live_page())

    if cluster.emulated:
        router.include_router(_kill_router(cluster))
    return router


def _kill_router(cluster: Rings) -> APIRouter:
    """The live page's button to kill a stage. Only a gateway of `relay up` has it."""
    router = APIRouter()

    @router.post("/fault/kill", include_in_schema=False)
    async def kill(request: Request, node: str) -> Response:
        if not (request.client and is_own(request.client.host)):
            raise ApiError(403, "not_local", "A fault can be ordered only from the cluster's own machine.")
        if node not in [each.name for each in list_nodes(cluster.view) if each.role == "stage"]:
            raise ApiError(404, "no_such_stage", "No stage has that name now.")
        url = f"http://{LOOPBACK}:{request.scope['server'][1]}"
        fault = await asyncio.create_subprocess_exec(
            *RELAY, "fault", "kill", node, f"--url={url}", stdin=DEVNULL
        )
        if await fault.wait() != 0:
            raise ApiError(500, "fault_failed", "`relay fault kill` failed; see this gateway's log.")
        return Response(status_code=204)

    return router
