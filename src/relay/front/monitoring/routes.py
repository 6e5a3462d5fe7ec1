"""A front's routes for operators: status, metrics and the live page. A coordinator answers most."""

import asyncio
from subprocess import DEVNULL

import msgspec
from fastapi import APIRouter, Request, Response
from fastapi.responses import HTMLResponse
from prometheus_client import generate_latest

from relay.front.coordinators import Coordinators
from relay.front.live_page import live_page
from relay.front.monitoring.gathering import gather_status
from relay.front.monitoring.request_metrics import FrontMetrics
from relay.gateway.errors import ApiError
from relay.gateway.protocol.messages import Answer, Ask
from relay.gateway.status import Status
from relay.system.processes import LOOPBACK, RELAY
from relay.transport.tcp import is_own


def monitoring_router(coordinators: Coordinators, own_metrics: FrontMetrics) -> APIRouter:
    # Each route is a coroutine: FastAPI would run a function on a thread, and `coordinators` is the loop's.
    router = APIRouter()

    @router.get("/status")
    async def status(request: Request, pool: str | None = None, here: bool = False) -> Response:
        found = await gather_status(coordinators, request.scope["keys"], pool, here=here)
        return Response(msgspec.json.encode(found), media_type="application/json")

    @router.get("/metrics")
    async def metrics(request: Request) -> Response:
        answer = await _ask(coordinators, request, "/metrics")
        return Response(answer.body + generate_latest(own_metrics), media_type=answer.content_type)

    @router.get("/", include_in_schema=False)
    async def page() -> Response:
        return HTMLResponse(live_page())

    if coordinators.is_emulated:
        router.include_router(_kill_router(coordinators))
    return router


async def _ask(coordinators: Coordinators, request: Request, path: str) -> Answer:
    return await coordinators.ask(Ask(0, request.scope["keys"], path), own_coordinator=True)


def _kill_router(coordinators: Coordinators) -> APIRouter:
    """The live page's button to kill a stage. Only a gateway of `relay up` has it."""
    router = APIRouter()

    @router.post("/fault/kill", include_in_schema=False)
    async def kill(request: Request, node: str) -> Response:
        if not (request.client and is_own(request.client.host)):
            raise ApiError(403, "not_local", "A fault can be ordered only from the cluster's own machine.")
        nodes = msgspec.json.decode((await _ask(coordinators, request, "/status")).body, type=Status).nodes
        if node not in [each.name for each in nodes if each.role == "stage"]:
            raise ApiError(404, "no_such_stage", "No stage has that name now.")
        url = f"http://{LOOPBACK}:{request.scope['server'][1]}"
        fault = await asyncio.create_subprocess_exec(
            *RELAY, "fault", "kill", node, f"--url={url}", stdin=DEVNULL
        )
        if await fault.wait() != 0:
            raise ApiError(500, "fault_failed", "`relay fault kill` failed; see this gateway's log.")
        return Response(status_code=204)

    return router
