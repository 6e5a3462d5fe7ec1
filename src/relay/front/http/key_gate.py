"""The gate before a front's routes. It judges no key: it asks a coordinator, and does as told."""

from starlette.datastructures import Headers
from starlette.responses import HTMLResponse, Response
from starlette.types import ASGIApp, Receive, Scope, Send

from relay.front.coordinators import Coordinators
from relay.front.http.browsers import BrowserRules
from relay.front.http.key_headers import keys_in
from relay.front.http.unproven import UnprovenCallers
from relay.front.live_page import live_page
from relay.gateway.errors import ApiError
from relay.gateway.own_key import CHALLENGE_HEADER, PROOF_HEADER, proof_of
from relay.gateway.protocol.messages import NOBODY, Keys


class KeyGate:
    """Leaves in the request's scope its `keys`, and its `tenant` if a key is demanded."""

    def __init__(self, app: ASGIApp, coordinators: Coordinators, without_keys: BrowserRules) -> None:
        self._app, self._coordinators, self._without_keys = app, coordinators, without_keys
        self._own_key, self._unproven = coordinators.front.home.key, UnprovenCallers()

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        keys = keys_in(headers := Headers(scope=scope))
        host, _ = scope.get("client") or ("", 0)
        try:
            await self._unproven.wait_turn(keys, host)
            if scope["path"] == "/health" and self._own_key and CHALLENGE_HEADER in headers:
                proof = proof_of(self._own_key, headers[CHALLENGE_HEADER], scope["server"][0])
                return await Response(status_code=204, headers={PROOF_HEADER: proof})(scope, receive, send)
            if (tenant := await self._tenant_of(keys, scope)) is None:
                self._without_keys.check(scope["method"], headers)
        except ApiError as error:
            # A browser cannot send a key until it has the page that asks for one. The page holds no data.
            wants_page = scope["path"] == "/" and error.status == 401
            refusal = HTMLResponse(live_page(), 401, error.headers) if wants_page else error.response()
            await refusal(scope, receive, send)
        else:
            known = {} if tenant is None else {"tenant": tenant}
            await self._app({**scope, "keys": keys, **known}, receive, send)

    async def _tenant_of(self, keys: Keys, scope: Scope) -> str | None:
        try:
            tenant = await self._coordinators.tenant_of(keys, scope["path"])
        except ApiError as error:
            if error.status == 401:
                self._unproven.note(keys, were_taken=False)
            raise
        self._unproven.note(keys, were_taken=tenant != NOBODY)
        return tenant
