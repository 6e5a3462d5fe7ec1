"""`/admin`: a front only carries these. A coordinator checks the key, and its agent does the rest."""

from fastapi import APIRouter, Request, Response

from relay.front.coordinators import Coordinators
from relay.gateway.errors import ApiError
from relay.gateway.interface import ADMIN_PREFIX, MAX_ADMIN_BYTES
from relay.gateway.protocol.messages import Ask


def admin_router(coordinators: Coordinators) -> APIRouter:
    router = APIRouter()

    @router.api_route(
        ADMIN_PREFIX + "{path:path}", methods=["GET", "POST", "PUT", "DELETE"], include_in_schema=False
    )
    async def forward(request: Request, path: str) -> Response:
        scope, body = request.scope, await _body_of(request)
        query = scope["query_string"].decode("latin-1")
        ask = Ask(0, scope["keys"], ADMIN_PREFIX + path, scope["method"], query, body)
        answer = await coordinators.ask(ask, own_coordinator=True)
        headers = {"Cache-Control": "no-store"}  # It may hold a new key.
        return Response(answer.body, answer.status, headers, answer.content_type)

    return router


async def _body_of(request: Request) -> bytes:
    body = bytearray()
    async for piece in request.stream():
        body += piece
        if max(len(body), int(request.headers.get("Content-Length", 0))) > MAX_ADMIN_BYTES:
            raise ApiError(413, "body_too_large", f"A body may have {MAX_ADMIN_BYTES // 2**20} MiB.")
    return bytes(body)
