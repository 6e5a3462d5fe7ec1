"""API keys, and the gate that asks for one. A key names its tenant, and the tenant `operator` may see more.

Under an agent, the keys are what the agent says. A gateway that is run by hand reads a file of them.
"""

import hmac
import os
import secrets
import threading
from collections.abc import Callable, Mapping
from contextlib import suppress
from dataclasses import replace
from pathlib import Path
from typing import TypeVar
from urllib.parse import urlsplit

from starlette.datastructures import Headers
from starlette.responses import HTMLResponse
from starlette.types import ASGIApp, Receive, Scope, Send

from relay.control.joining.arrivals import with_version
from relay.control.joining.keyring import (
    OPERATOR,
    by_digest,
    digest_of,
    lines_for,
    parse,
    short_digest,
    tenant_of,
)
from relay.control.joining.keys_file import KeysFile, Kind
from relay.disk import Watched, state_home, write_whole
from relay.errors import UserError
from relay.gateway.errors import ApiError
from relay.gateway.live_page import live_page
from relay.options import ApiOptions
from relay.transport.tcp import is_loopback, is_own

OPERATORS_PATHS = ("/status", "/metrics", "/fault/kill")
SECRET_VARIABLE = "_RELAY_OPERATOR_SECRET"
_CHOOSING_SECRET = threading.Lock()  # The agents of `relay up` are threads.

Options = TypeVar("Options", bound=ApiOptions)


class ApiKeys:
    def __init__(self, source: Path | Callable[[], Mapping[str, str]], port: int) -> None:
        """A function gives the tenants by their keys' digests."""
        self._tenants = _watch(source) if isinstance(source, Path) else source
        self._own = {digest_of(own_key(port)): OPERATOR}

    def tenant(self, headers: Headers) -> str | None:
        """OpenAI's clients send a bearer token, and Anthropic's a header of their own."""
        scheme, _, bearer = headers.get("authorization", "").partition(" ")
        given = (bearer if scheme.lower() == "bearer" else "", headers.get("x-api-key", ""))
        digests = [digest_of(key.strip()) for key in given]
        return next(
            filter(None, (self._tenants().get(each) or self._own.get(each) for each in digests)), None
        )


class KeyGate:
    """Stands before every route but /health, and leaves the key's tenant in the request's scope."""

    def __init__(self, app: ASGIApp, keys: ApiKeys) -> None:
        self._app = app
        self._keys = keys

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        if scope["type"] == "lifespan":
            await self._app(scope, receive, send)
            return
        tenant = self._keys.tenant(Headers(scope=scope))
        if tenant is None and scope["path"] != "/health":
            error = ApiError(401, "invalid_api_key", "Send a valid API key, as 'Authorization: Bearer KEY'.")
        elif tenant != OPERATOR and scope["path"] in OPERATORS_PATHS:
            error = ApiError(403, "operator_only", f"Only a key of the tenant '{OPERATOR}' may do that.")
        else:
            await self._app({**scope, "tenant": tenant}, receive, send)
            return
        # A browser cannot send a key until it has the page that asks for one. The page holds no data.
        refusal = HTMLResponse(live_page(), 401, error.headers) if scope["path"] == "/" else error.response()
        await refusal(scope, receive, send)


def own_key(port: int) -> str:
    """An operator's key for this user's gateway on this port, so that `relay status` needs none here."""
    return hmac.new(_own_secret(), str(port).encode(), "sha256").hexdigest()


def _own_secret() -> bytes:
    """With no home to keep it in, it is only for this process and those that it starts from now on."""
    if SECRET_VARIABLE not in os.environ:
        path = state_home() / "operator-secret"
        with suppress(OSError):
            if not path.exists():
                write_whole(path, secrets.token_bytes(32), keep_existing=True)
            return path.read_bytes()
    with _CHOOSING_SECRET:
        return os.environ.setdefault(SECRET_VARIABLE, secrets.token_hex(32)).encode()


def own_headers(url: str) -> dict[str, str]:
    """Headers that carry `own_key`, if `url` leads to this machine."""
    parts = urlsplit(url)
    key = own_key(parts.port) if parts.port and is_own(parts.hostname or "") else None
    return {"Authorization": f"Bearer {key}"} if key else {}


def ensure_keys(api: Options, path: Path, tell: Callable[[str], None], *, has_any: bool = False) -> Options:
    """An API beyond loopback must have keys. Given none, it gets those at `path`.

    Unless that or the cluster `has_any`, two are made. Only then are they told, since output is often logged.
    """
    if api.api_keys or api.allow_unauthenticated or is_loopback(api.host):
        return api
    text = path.read_text(errors="replace").replace("\0", "") if path.exists() else ""
    if not has_any and not parse(text):
        clients, operators = (f"relay-{secrets.token_hex(16)}" for _ in range(2))
        comments = "".join(f"{line}\n" for line in text.splitlines())
        text = comments + lines_for({clients: "default", operators: OPERATOR})
        write_whole(path, with_version(text, short_digest(text)).encode())
        tell(f"API key: {clients}")
        tell(f"Operator's key, for the live page and `relay status`: {operators}")
    tell(f"Add or remove keys in {path}, with no restart")
    return replace(api, api_keys=path)


def read_keys(path: Path) -> dict[str, str]:
    """Each key's tenant. Raises UserError."""
    try:
        keys = parse(path.read_text())
    except (OSError, UnicodeDecodeError) as error:
        raise UserError(f"Cannot read the API keys in {path} ({error}). Check --api-keys.") from None
    if not keys:
        raise UserError(f"{path} holds no API key. Write one on each line, as KEY or KEY TENANT.")
    return {key: tenant_of(key, tenant) for key, tenant in keys.items()}


def _watch(path: Path) -> Callable[[], Mapping[str, str]]:
    """Only the keys that are in the file now, and never the half of one."""
    read_keys(path)
    taken = KeysFile()

    def take(text: str) -> dict[str, str]:
        nonlocal taken
        if text:
            taken = taken.edit(text, 0, Kind.JOIN).taken
        return by_digest(taken.still_in(text))

    watched = Watched(path, take)
    watched()
    return watched
