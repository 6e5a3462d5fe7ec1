"""The route behind the live page's button to kill a stage. Only a gateway of `relay up` has it."""

import asyncio
from subprocess import DEVNULL

from fastapi import APIRouter, Request, Response

from relay.gateway.errors import ApiError
from relay.gateway.interface import Cluster
from relay.gateway.monitoring.status import list_nodes
from relay.processes import LOOPBACK, RELAY
from relay.transport.tcp import is_own


def kill_router(cluster: Cluster) -> APIRouter:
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
