"""The operator's key by which a user's commands need no other on that user's own gateway.

What must always hold: it is sent only to a listener that has just shown that it has the key already.
"""

import hmac
import ipaddress
import os
import secrets
import threading
from collections.abc import Generator
from contextlib import suppress

import httpx

from relay.system.disk import state_home, write_whole
from relay.transport.tcp import is_own

SECRET_BYTES = 32
SECRET_VARIABLE = "_RELAY_OPERATOR_SECRET"
CHALLENGE_HEADER, PROOF_HEADER = "x-relay-challenge", "x-relay-proof"
_CHOOSING_SECRET = threading.Lock()  # The agents of `relay up` are threads.


def own_key(port: int) -> str:
    return hmac.new(_own_secret(), str(port).encode(), "sha256").hexdigest()


def _own_secret() -> bytes:
    """With no home to keep it in, it is only for this process and those that it starts from now on."""
    if SECRET_VARIABLE not in os.environ:
        path = state_home() / "operator-secret"
        with suppress(OSError):
            if not path.exists():
                write_whole(path, secrets.token_bytes(SECRET_BYTES), keep_existing=True)
            if len(path.read_bytes().strip(b"\0")) < SECRET_BYTES // 2:  # Cut or zeroed, so easy to guess.
                write_whole(path, secrets.token_bytes(SECRET_BYTES))
            return path.read_bytes()
    with _CHOOSING_SECRET:
        return os.environ.setdefault(SECRET_VARIABLE, secrets.token_hex(SECRET_BYTES)).encode()


def proof_of(key: str, challenge: str, address: str) -> str:
    """It names the listener's address, so one that passes the challenge on to the gateway gains nothing."""
    parsed = ipaddress.ip_address(address)
    packed = (getattr(parsed, "ipv4_mapped", None) or parsed).packed
    return hmac.new(key.encode(), f"{packed.hex()} {challenge}".encode(), "sha256").hexdigest()


class OwnKey(httpx.Auth):
    """Adds `own_key` to a request for this user's gateway. Any other listener gets the request as it was."""

    def __init__(self, url: str) -> None:
        parts = httpx.URL(url)
        self._key = own_key(parts.port) if parts.port and is_own(parts.host) else ""

    def auth_flow(self, request: httpx.Request) -> Generator[httpx.Request, httpx.Response, None]:
        if self._key:
            headers = {CHALLENGE_HEADER: (challenge := secrets.token_hex())}
            url = request.url.copy_with(raw_path=b"/health")
            response = yield httpx.Request("GET", url, headers=headers, extensions=request.extensions)
            if self._is_proved(challenge, response):
                request.headers["Authorization"] = f"Bearer {self._key}"
        yield request

    def _is_proved(self, challenge: str, response: httpx.Response) -> bool:
        try:
            peer = response.extensions["network_stream"].get_extra_info("server_addr")
        except OSError:  # It has hung up.
            return False
        return bool(peer) and response.headers.get(PROOF_HEADER) == proof_of(self._key, challenge, peer[0])
