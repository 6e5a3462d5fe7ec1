"""`/admin`: the one guard before every route that reads or changes the cluster. The agent does the rest."""

from urllib.parse import quote

import httpx
from fastapi import APIRouter, Request, Response

from relay.gateway.access import AgentsWord
from relay.gateway.errors import ApiError

ADMIN_PREFIX = "/admin/"
MAX_ADMIN_BYTES = 64 * 2**20  # Enough to import as many keys as a cluster may have.
ADMIN_TIMEOUT = httpx.Timeout(900.0, connect=5.0)  # A route answers only once its change is confirmed.


def admin_router(word: AgentsWord | None) -> APIRouter:
    router = APIRouter()

    @router.api_route(
        ADMIN_PREFIX + "{path:path}", methods=["GET", "POST", "PUT", "DELETE"], include_in_schema=False
    )
    async def forward(request: Request, path: str) -> Response:
        if not (word and request.scope.get("is_admin")):
            advice = "Make one on a gateway's machine: relay keys create TENANT --admin"
            raise ApiError(403, "admin_only", f"Only an admin key may do that. {advice}")
        if {".", ".."} & set(path.split("/")):  # It would lead to the registrar's other routes.
            raise ApiError(404, "not_found", f"Not Found: {request.method} {request.scope['path']}")
        body, query = await _body_of(request), request.query_params.multi_items()
        try:
            reply = await word.http.request(
                request.method,
                quote(ADMIN_PREFIX + path),
                content=body,
                params=tuple(query),
                timeout=ADMIN_TIMEOUT,
            )
        except (httpx.HTTPError, OSError):
            raise ApiError(
                503, "not_confirmed", "This gateway's agent does not answer. Try another."
            ) from None
        headers = {"Cache-Control": "no-store"}  # It may hold a new key.
        return Response(reply.content, reply.status_code, headers, reply.headers.get("Content-Type"))

    return router


async def _body_of(request: Request) -> bytes:
    body = bytearray()
    async for piece in request.stream():
        body += piece
        if max(len(body), int(request.headers.get("Content-Length", 0))) > MAX_ADMIN_BYTES:
            raise ApiError(413, "body_too_large", f"A body may have {MAX_ADMIN_BYTES // 2**20} MiB.")
    return bytes(body)
