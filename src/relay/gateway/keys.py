"""Which API keys a gateway takes, and the gate that asks for one. A key names its tenant.

It takes the cluster's keys, as its agent tells them, or in their place those of its own file. Either way it
takes none that is revoked. Once the cluster has had a key or such a file, it demands one wherever it listens.
"""

import hmac
import os
import secrets
import threading
from collections.abc import Callable
from contextlib import suppress
from urllib.parse import urlsplit

from starlette.datastructures import Headers
from starlette.responses import HTMLResponse
from starlette.types import ASGIApp, Receive, Scope, Send

from relay.control.joining.keyring import OPERATOR, Issue, Keyring, digest_of
from relay.disk import state_home, write_whole
from relay.gateway.access import AgentsWord
from relay.gateway.admin import ADMIN_PREFIX
from relay.gateway.errors import ApiError
from relay.gateway.keys_file import KeysFile, read_lines
from relay.gateway.live_page import live_page
from relay.options import ApiOptions
from relay.transport.tcp import is_loopback, is_own

OPERATORS_PATHS = ("/status", "/metrics", "/fault/kill")
SECRET_VARIABLE = "_RELAY_OPERATOR_SECRET"
_CHOOSING_SECRET = threading.Lock()  # The agents of `relay up` are threads.


class ApiKeys:
    def __init__(self, api: ApiOptions, port: int, word: AgentsWord | None = None) -> None:
        """Raises UserError. An agent checks the file when it starts, and a later flaw stops nothing."""
        if api.api_keys and not word:
            read_lines(api.api_keys)
        self.file, self.word, self.api = KeysFile(api.api_keys) if api.api_keys else None, word, api
        self._is_always_demanded = self.file is not None or is_exposed(api)
        self._own = digest_of(own_key(port))

    @property
    def are_demanded(self) -> bool:
        return self._is_always_demanded or (self.word is not None and self.word.demands_keys)

    @property
    def of_cluster(self) -> Keyring:
        return self.word.keys if self.word else Keyring()

    def holder(self, headers: Headers, path: str = "") -> Issue | None:
        """OpenAI's clients send a bearer token, and Anthropic's a header of their own."""
        scheme, _, bearer = headers.get("authorization", "").partition(" ")
        given = (bearer if scheme.lower() == "bearer" else "", headers.get("x-api-key", ""))
        found = (self._look_up(digest_of(key), path) for each in given if (key := each.strip()))
        return next(filter(None, found), None)

    def _look_up(self, digest: str, path: str) -> Issue | None:
        if digest == self._own:
            return Issue(0, OPERATOR)
        issue = self.of_cluster.look_up(digest)
        if issue and issue.is_admin and path.startswith((ADMIN_PREFIX, *OPERATORS_PATHS)):
            return issue  # Whatever the file lists, or this gateway could take no command.
        return self.of_cluster.look_up(digest, self.file.tenants if self.file else None)


class KeyGate:
    """Stands before every route but /health, and leaves in the request's scope what its key is good for."""

    def __init__(self, app: ASGIApp, keys: ApiKeys, without_keys: Callable[[ASGIApp], ASGIApp]) -> None:
        self._app, self._keys, self._keyless_app = app, keys, without_keys(app)

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        if scope["type"] == "lifespan" or not self._keys.are_demanded:
            await self._keyless_app(scope, receive, send)
            return
        holder = self._keys.holder(Headers(scope=scope), scope["path"])
        tenant, is_admin = (holder.tenant, holder.is_admin) if holder else (None, False)
        if tenant is None and scope["path"] != "/health":
            error = ApiError(401, "invalid_api_key", "Send a valid API key, as 'Authorization: Bearer KEY'.")
        elif scope["path"] in OPERATORS_PATHS and not (tenant == OPERATOR or is_admin):
            error = ApiError(403, "operator_only", f"Only a key of the tenant '{OPERATOR}' may do that.")
        else:
            await self._app({**scope, "tenant": tenant, "is_admin": is_admin}, receive, send)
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


def is_exposed(api: ApiOptions) -> bool:
    """Whether it must demand keys even if its cluster has never had one."""
    return not (api.allow_unauthenticated or is_loopback(api.host))
