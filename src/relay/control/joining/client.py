"""Calls to gateways' registrars. They block, so an event loop makes them from a thread."""

import ssl
import threading
import time
from collections import Counter
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from typing import TypeVar

import httpx
import msgspec

from relay.errors import UserError
from relay.transport.tls import Credentials

TIMEOUT_S = 5.0
REFUSED = 403

Reply = TypeVar("Reply")


class NoAnswerError(Exception):
    """The gateway cannot be reached, or cannot help just now. Another may, or it may later."""


class RefusedError(UserError):
    """The cluster has said no, and will again."""


class Registrars:
    """Every call raises NoAnswerError or RefusedError."""

    def __init__(self, identity: Credentials | ssl.SSLContext, timeout_s: float = TIMEOUT_S) -> None:
        """A bare context is for a machine that has no certificate to show."""
        self._identity, self._timeout_s = identity, timeout_s
        self._clients: dict[bytes, httpx.Client] = {}  # By the certificate that each shows.
        self._calls: Counter[bytes] = Counter()  # Those under way, likewise.
        self._lock = threading.Lock()
        self._failed_s: dict[str, float] = {}  # When each last did. The latest to fail is asked last.

    def ask(self, address: str, path: str, reply: type[Reply], request: object = None) -> Reply:
        content = self.send(address, path, None if request is None else msgspec.json.encode(request))
        try:
            return msgspec.json.decode(content, type=reply)
        except msgspec.DecodeError as error:
            raise NoAnswerError(f"{address} runs another version of Relay ({error})") from None

    def ask_any(
        self, addresses: Iterable[str], path: str, reply: type[Reply], request: object = None
    ) -> Reply:
        failures = []
        for address in sorted(addresses, key=lambda each: self._failed_s.get(each, 0)):
            try:
                return self.ask(address, path, reply, request)
            except NoAnswerError as error:
                self._failed_s[address] = time.time()
                failures.append(str(error))
        raise NoAnswerError("; ".join(failures))

    def send(
        self, address: str, path: str, body: bytes | None = None, headers: dict[str, str] | None = None
    ) -> bytes:
        try:
            method = "GET" if body is None else "POST"
            with self._client() as client:
                response = client.request(method, f"https://{address}/{path}", content=body, headers=headers)
        except (httpx.HTTPError, httpx.InvalidURL, OSError) as error:
            raise NoAnswerError(f"{address}: {str(error) or type(error).__name__}") from None
        if response.status_code == REFUSED:
            raise RefusedError(response.text)
        if not response.is_success:
            raise NoAnswerError(f"{address}: {response.text[:200]}")
        return response.content

    def close(self) -> None:
        for client in list(self._clients.values()):
            client.close()

    @contextmanager
    def _client(self) -> Iterator[httpx.Client]:
        """A new one for each certificate: OpenSSL crashes if a context changes under another thread.

        An earlier one is closed at the first call that finds it idle.
        """
        identity = self._identity
        certificate = identity.certificate.read_bytes() if isinstance(identity, Credentials) else b""
        with self._lock:
            for earlier in self._clients.keys() - {certificate, *self._calls}:
                self._clients.pop(earlier).close()
            if certificate not in self._clients:
                self._clients[certificate] = self._new_client()
            client = self._clients[certificate]
            self._calls[certificate] += 1
        try:
            yield client
        finally:
            with self._lock:
                self._calls -= Counter([certificate])

    def _new_client(self) -> httpx.Client:
        identity = self._identity
        if isinstance(identity, Credentials):
            identity = Credentials(identity.directory).registrar_context()  # Nobody keeps this one fresh.
        client = httpx.Client(verify=identity, timeout=self._timeout_s, trust_env=False)
        client.headers["Accept-Encoding"] = "identity"  # Or a file's `.gz` would be sent in its place.
        return client
