"""Calls to gateways' control servers. Most block, so an event loop makes them from a thread."""

import asyncio
import ssl
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from contextlib import contextmanager, suppress
from email.utils import parsedate_to_datetime
from functools import partial
from typing import TypeVar

import httpx
import msgspec

from relay.cluster.joining.messages import ClusterUpdate
from relay.cluster.protocols import PROTOCOLS_HEADER, SPOKEN, Protocols
from relay.errors import UserError
from relay.transport.http_client import AsyncClient
from relay.transport.posts import Posts
from relay.transport.tls import Credentials

TIMEOUT_S = 5.0
IDLE_S = 60.0  # A connection is kept for this long, which is less than a control server keeps it.
HEAD_START_S = 0.25
REFUSED = 403
SAME_VERSION = "install the same version on every machine"
OTHER_VERSION = "another version of Relay is running on {}; " + SAME_VERSION

Reply = TypeVar("Reply")


class NoAnswerError(Exception):
    """The gateway cannot be reached, or cannot help just now. Another may, or it may later."""


class CannotHelpError(NoAnswerError):
    """It was reached, and has said why not."""


class NotFoundError(CannotHelpError):
    """The gateway has no such thing."""


class OtherVersionError(NoAnswerError):
    """The gateway speaks none of our protocols, so nothing that it says is taken."""


class RefusedError(UserError):
    """The cluster has said no, and will again."""


class ControlServers:
    """Every call raises NoAnswerError or RefusedError."""

    def __init__(self, identity: Credentials | ssl.SSLContext, timeout_s: float = TIMEOUT_S) -> None:
        """A bare context is for a machine that has no certificate to show."""
        self._identity, self._timeout_s = identity, timeout_s
        self._clients: dict[tuple[bytes, str], httpx.Client] = {}  # By its certificate, and its gateway.
        self._calls: Counter[bytes] = Counter()  # Those under way, by certificate.
        self._lock = threading.Lock()
        self._failed_s: dict[str, float] = {}  # When each last did. The latest to fail is asked last.
        self._posts = Posts(partial(asyncio.to_thread, self._context), {PROTOCOLS_HEADER: str(SPOKEN)})

    def ask(self, address: str, path: str, reply: type[Reply], request: object = None) -> Reply:
        content = self.send(address, path, None if request is None else msgspec.json.encode(request))
        return _decoded(address, content, reply)

    async def ask_at_length(
        self, address: str, path: str, reply: type[Reply], request: object, silent_s: float | None = None
    ) -> Reply:
        """It waits as `Posts.post` does. Unlike a call in a thread, it can be cancelled."""
        body = msgspec.json.encode(request)
        with _calling(address):
            status, headers, content = await self._posts.post(address, path, body, silent_s)
        response = httpx.Response(status, headers=headers, content=content)
        return _decoded(address, _content_of(address, response), reply)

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
        with _calling(address), self._client(address) as client:
            method = "GET" if body is None else "POST"
            response = client.request(method, f"https://{address}/{path}", content=body, headers=headers)
        return _content_of(address, response)

    def close(self) -> None:
        self._posts.close()
        for client in list(self._clients.values()):
            client.close()

    @contextmanager
    def _client(self, address: str) -> Iterator[httpx.Client]:
        """A new one for each certificate: OpenSSL crashes if a context changes under another thread.

        An earlier one is closed at the first call that finds it idle. Each gateway has its own, since httpx
        looks at all of a client's connections for each call.
        """
        identity = self._identity
        certificate = identity.certificate.read_bytes() if isinstance(identity, Credentials) else b""
        with self._lock:
            for earlier in [key for key in self._clients if key[0] not in (certificate, *self._calls)]:
                self._clients.pop(earlier).close()
            if (certificate, address) not in self._clients:
                self._clients[certificate, address] = self._new_client()
            client = self._clients[certificate, address]
            self._calls[certificate] += 1
        try:
            yield client
        finally:
            with self._lock:
                self._calls -= Counter([certificate])

    def _context(self) -> ssl.SSLContext:
        if isinstance(self._identity, Credentials):
            # Nobody keeps this one fresh.
            return Credentials(self._identity.directory).control_server_context()
        return self._identity

    def _new_client(self) -> httpx.Client:
        limits = httpx.Limits(keepalive_expiry=IDLE_S)
        client = httpx.Client(verify=self._context(), timeout=self._timeout_s, trust_env=False, limits=limits)
        client.headers["Accept-Encoding"] = "identity"  # Or a file's `.gz` would be sent in its place.
        client.headers[PROTOCOLS_HEADER] = str(SPOKEN)
        return client


def first_to_answer(addresses: Sequence[str], call: Callable[[str], object]) -> str | None:
    """Each has a short head start on the next, so that nobody waits for dead gateways in turn."""
    threads, waiting = ThreadPoolExecutor(len(addresses)), list(addresses)
    calls: dict[Future[object], str] = {}
    try:
        while waiting or calls:
            if waiting:
                address = waiting.pop(0)
                calls[threads.submit(call, address)] = address
            for ended in wait(calls, HEAD_START_S if waiting else None, FIRST_COMPLETED).done:
                address = calls.pop(ended)
                if not ended.exception():
                    return address
        return None
    finally:
        threads.shutdown(wait=False)


class UpdateSource:
    """Calls for updates, which a control server may hold until it has one. The calls can be cancelled."""

    def __init__(self, credentials: Credentials, timeout_s: float) -> None:
        self._http = AsyncClient(verify=credentials.control_server_context(), trust_env=False)
        self._http.headers[PROTOCOLS_HEADER] = str(SPOKEN)
        self._timeout_s, self._last_tag = timeout_s, ""
        self.clock_ahead_s = 0.0  # Of that of the last gateway to answer.
        self._failed_s: dict[str, float] = {}

    async def next(self, addresses: Iterable[str], hold_s: float, **told: str) -> tuple[str, ClusterUpdate]:
        """And who gave it. Raises as `ControlServers` does."""
        failures = []
        for address in sorted(addresses, key=lambda each: self._failed_s.get(each, 0)):
            query, self._last_tag = {"last": self._last_tag, "hold_s": str(hold_s), **told}, ""
            try:
                with _calling(address):
                    url = f"https://{address}/update"
                    timeout_s = self._timeout_s + hold_s * bool(query["last"])
                    response = await self._http.get(url, params=query, timeout=timeout_s)
                self._last_tag = response.headers.get("ETag", "")
                with suppress(KeyError, ValueError):
                    self.clock_ahead_s = (
                        time.time() - parsedate_to_datetime(response.headers["Date"]).timestamp()
                    )
                return address, _decoded(address, _content_of(address, response), ClusterUpdate)
            except NoAnswerError as error:
                self._failed_s[address] = time.time()
                failures.append(str(error))
        raise NoAnswerError("; ".join(failures))

    async def aclose(self) -> None:
        await self._http.aclose()


@contextmanager
def _calling(address: str) -> Iterator[None]:
    try:
        yield
    except (httpx.HTTPError, httpx.InvalidURL, OSError) as error:
        raise NoAnswerError(f"{address}: {str(error) or type(error).__name__}") from None


def is_other_version(response: httpx.Response) -> bool:
    return bool(SPOKEN.differences(Protocols.parse(response.headers.get(PROTOCOLS_HEADER, ""))))


def _content_of(address: str, response: httpx.Response) -> bytes:
    if response.status_code == REFUSED:
        raise RefusedError(response.text)
    if is_other_version(response):
        raise OtherVersionError(OTHER_VERSION.format(address))
    if not response.is_success:
        kind = NotFoundError if response.status_code == httpx.codes.NOT_FOUND else CannotHelpError
        raise kind(f"{address}: {_reason_in(response)}")
    return response.content


def _reason_in(response: httpx.Response) -> str:
    """The routes that serve commands give the API's error object, and the rest give text."""
    try:
        return str(response.json()["error"]["message"])
    except (ValueError, LookupError, TypeError):
        return response.text[:200]


def _decoded(address: str, content: bytes, reply: type[Reply]) -> Reply:
    try:
        return msgspec.json.decode(content, type=reply)
    except msgspec.DecodeError as error:
        raise NoAnswerError(f"{address} runs another version of Relay ({error})") from None
