"""Keeps other people's web pages away from a gateway that asks for no key.

Any page can make its visitor's browser post to 127.0.0.1. It can also point its own domain there ("DNS
rebinding"), and then read the replies. The first shows in `Origin`, and the second in `Host`.
"""

import ipaddress
from collections.abc import Collection

from starlette.datastructures import Headers

from relay.gateway.errors import ApiError

_PRIVATE_DOMAINS = (".localhost", ".internal")  # Nobody can register a name under these.


class BrowserRules:
    def __init__(self, allowed_origins: Collection[str], *, any_host: bool) -> None:
        self._allowed_origins, self._any_host = allowed_origins, any_host

    def check(self, method: str, headers: Headers) -> None:
        """Raises ApiError."""
        host, origin = headers.get("host", ""), headers.get("origin")
        if not (self._any_host or _is_private(host)):
            advice = "Use its IP address or localhost, or start it with --api-keys."
            raise ApiError(403, "host_not_allowed", f"This gateway has no key, and no such name. {advice}")
        if origin is None:  # Not from a browser, or a GET whose reply no other site can read.
            return
        if origin.partition("://")[2] != host and not {origin, "*"} & {*self._allowed_origins}:
            raise ApiError(403, "origin_not_allowed", "Name this page's origin in --allowed-origins.")
        # Browsers send any other type without first asking whether they may.
        if method == "POST" and not headers.get("content-type", "").lower().startswith("application/json"):
            raise ApiError(415, "unsupported_media_type", "Send 'Content-Type: application/json'.")


def _is_private(host: str) -> bool:
    """Whether no stranger can own this `Host`: it is an address, or a name outside the public DNS."""
    name = host.lower().partition(":")[0]
    if host.startswith("[") or "." not in name or name.endswith(_PRIVATE_DOMAINS):
        return True
    try:
        ipaddress.ip_address(name)
    except ValueError:
        return False
    return True
