"""API keys, and the gate that asks for one. A key names its tenant."""

import hashlib
from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path

from starlette.datastructures import Headers
from starlette.responses import HTMLResponse
from starlette.types import ASGIApp, Receive, Scope, Send

from relay.errors import UserError
from relay.gateway.errors import ApiError
from relay.gateway.monitoring.page import live_page

UNNAMED_TENANT_CHARS = 16  # Of the key's digest, since tenants are logged and keys must not be.


@dataclass(frozen=True, slots=True)
class ApiKeys:
    # By each key's digest, so that the time a look-up takes says nothing of the key.
    tenants: Mapping[str, str]

    @classmethod
    def load(cls, path: Path) -> "ApiKeys":
        return cls({_digest(key): tenant for key, tenant in read_keys(path).items()})

    def tenant(self, authorization: str) -> str | None:
        scheme, _, key = authorization.partition(" ")
        return self.tenants.get(_digest(key.strip())) if scheme.lower() == "bearer" else None


class KeyGate:
    """Stands before every route but /health, and leaves the key's tenant in the request's scope."""

    def __init__(self, app: ASGIApp, keys: ApiKeys) -> None:
        self._app = app
        self._keys = keys

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        if scope["type"] == "lifespan" or scope["path"] == "/health":
            await self._app(scope, receive, send)
            return
        tenant = self._keys.tenant(Headers(scope=scope).get("authorization", ""))
        if tenant is not None:
            await self._app({**scope, "tenant": tenant}, receive, send)
            return
        error = ApiError(401, "invalid_api_key", "Send a valid API key, as 'Authorization: Bearer KEY'.")
        # A browser cannot send a key until it has the page that asks for one. The page holds no data.
        refusal = HTMLResponse(live_page(), 401, error.headers) if scope["path"] == "/" else error.response()
        await refusal(scope, receive, send)


def read_keys(path: Path) -> dict[str, str]:
    """Each key's tenant. A line is `KEY TENANT`, or a key alone, which is then a tenant of its own."""
    try:
        lines = path.read_text().splitlines()
    except (OSError, UnicodeDecodeError) as error:
        raise UserError(f"Cannot read the API keys in {path} ({error}). Check --api-keys.") from None
    entries = [line.split(maxsplit=1) for line in map(str.strip, lines) if line and not line.startswith("#")]
    if not entries:
        raise UserError(f"{path} holds no API key. Write one on each line, as KEY or KEY TENANT.")
    return {key: name[0] if name else _digest(key)[:UNNAMED_TENANT_CHARS] for key, *name in entries}


def _digest(key: str) -> str:
    return hashlib.sha256(key.encode()).hexdigest()
