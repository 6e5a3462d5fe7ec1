"""An HTTP client for a gateway that a user has named."""

from typing import Any

import httpx

from relay.options import EVERY_ADDRESS
from relay.transport.tcp import is_loopback


def client_for(url: str, *, trust_env: bool = True, verify: bool = True, **options: Any) -> httpx.Client:
    """It heeds the environment's proxy unless `url` is on loopback, which a proxy would take for its own.

    The environment's authorities count either way. The options are httpx's.
    """
    host = httpx.URL(url).host
    is_local = is_loopback(host) or host in EVERY_ADDRESS or host.endswith(".localhost")
    authorities = httpx.create_ssl_context(verify, trust_env=trust_env)
    return httpx.Client(trust_env=trust_env and not is_local, verify=authorities, **options)


class AsyncClient(httpx.AsyncClient):
    """A connection that is reset as it opens fails like any other. Under uvloop it has no socket by then."""

    async def send(self, request: httpx.Request, **options: Any) -> httpx.Response:
        try:
            return await super().send(request, **options)
        except AttributeError as error:
            if error.obj is not None:
                raise
            raise httpx.ConnectError("the connection was reset", request=request) from error
