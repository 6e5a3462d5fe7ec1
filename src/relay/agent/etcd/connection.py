"""A control server's connections to etcd: to its own member, another gateway's, or the operator's etcd."""

import asyncio
import random
import re
import ssl
from base64 import b64encode
from collections import defaultdict
from collections.abc import AsyncGenerator, Iterator, Sequence
from contextlib import contextmanager
from functools import partial
from http import HTTPStatus
from typing import Any
from weakref import WeakSet

import aiohttp
import msgspec

from relay.cluster.plan import View
from relay.cluster.protocols import EDITION
from relay.control.etcd.bodies import (
    EtcdError,
    Range,
    RefusedError,
    Snapshot,
    parse,
    snapshot_of,
    under,
)
from relay.control.etcd.connections import CALL_TIMEOUT_S, Calls, open_session, post
from relay.control.etcd.endpoint import whole_lines
from relay.control.etcd.urls import without_login
from relay.control.keys import ROOT, view_of

MOST_CALLS = 256  # At once, to one member. Writes that were on their way to a lost leader hold many places.

_BEFORE_A_KEY = re.compile(rb'"(?:key|range_end)":"')
_LATE_ERROR = re.compile(rb'^\{\s*"error"', re.MULTILINE)  # Watches and renewals fail after their 200.


def prefix_of(pin: bytes) -> bytes:
    """What stands before a cluster's keys in an etcd that others may use too."""
    return ROOT + pin.hex()[:14].encode() + b"/"


def with_edition(pool: str, edition: int = EDITION) -> str:
    """As `call` and `watch` name a pool. The other methods see only this build's edition."""
    return f"{pool}/{edition}" if pool else ""


def pool_prefix(pool: str) -> bytes:
    """What stands before a pool's keys. Its length is a multiple of 3, so that it can be joined in base64."""
    prefix = f"pools/{pool}/".encode() if pool else b""
    return prefix + b"/" * (-len(prefix) % 3)


class _MemberError(Exception):
    """It is not the request's fault."""


class EtcdConnection:
    """After any failure the next call goes to the next URL, since a member with no leader still answers."""

    def __init__(
        self, urls: Sequence[str], context: ssl.SSLContext, prefix: bytes = b"", most_calls: int = MOST_CALLS
    ) -> None:
        """Callers see nothing of the prefix, nor of a pool's."""
        assert len(prefix) % 3 == 0, "so that it can be joined to a key in base64"
        self._urls = list(dict.fromkeys(without_login(url).rstrip("/") for url in urls))
        self._prefix = b64encode(prefix)
        self._watches = WeakSet[aiohttp.ClientResponse]()
        self._session = open_session(context)
        self._calls = defaultdict[str, Calls](partial(Calls, most_calls))  # By URL.

    def use(self, urls: Sequence[str]) -> None:
        """These from now on. The one in use stays if it can, and new ones are taken in no order."""
        new = [url for url in urls if url not in self._urls]
        if self._urls and self._urls[0] not in urls:
            self._end_watches()
        self._urls = [*(url for url in self._urls if url in urls), *random.sample(new, len(new))]

    async def call(self, path: str, body: bytes, pool: str = "") -> bytes:
        """Raises EtcdError."""
        prefix = self._prefix + b64encode(pool_prefix(pool))
        with self._member() as url:
            call = partial(post, self._session, f"{url}/v3/{path}", _prefixed(body, prefix))
            status, content = await self._calls[url].make(call)
            if status >= HTTPStatus.BAD_REQUEST:
                raise _refusal(status, content)
            return _taken(content, prefix)

    async def watch(self, body: bytes, pool: str = "") -> AsyncGenerator[bytes, None]:
        """Whole lines. Raises EtcdError."""
        prefix = self._prefix + b64encode(pool_prefix(pool))
        with self._member() as url:
            async with asyncio.timeout(CALL_TIMEOUT_S):
                response = await self._session.post(f"{url}/v3/watch", data=_prefixed(body, prefix))
            async with response:
                if not response.ok:
                    raise _refusal(response.status, await response.read())
                if url != self._urls[0]:
                    raise EtcdError("this member has just been left")
                self._watches.add(response)
                async for lines in whole_lines(response):
                    yield _taken(lines, prefix)

    @contextmanager
    def _member(self) -> Iterator[str]:
        if self._session.closed:
            raise EtcdError("the cluster has moved to another etcd")
        url = self._urls[0]
        try:
            yield url
        except (aiohttp.ClientError, OSError, _MemberError) as error:
            self._leave(url)
            raise EtcdError(f"etcd does not answer ({str(error) or type(error).__name__})") from None

    def _leave(self, url: str) -> None:
        """A watch on a dead member looks like an idle one, so watches go where the calls go."""
        if url == self._urls[0] != self._urls[-1]:
            self._urls.append(self._urls.pop(0))
            self._end_watches()

    def _end_watches(self) -> None:
        for response in list(self._watches):
            response.close()

    async def ask(self, path: str, pool: str = "", **request: object) -> Any:
        return msgspec.json.decode(await self.call(path, msgspec.json.encode(request), with_edition(pool)))

    async def view(self, pool: str) -> View:
        """Raises EtcdError."""
        return view_of(await self.snapshot(pool))

    async def snapshot(self, pool: str) -> Snapshot:
        """Raises EtcdError."""
        reply = await self.call("kv/range", msgspec.json.encode(under(ROOT)), with_edition(pool))
        return snapshot_of(parse(reply.decode(), Range))

    async def has_quorum(self) -> bool:
        return await self.failure() is None

    async def failure(self) -> EtcdError | None:
        """Of a read. That is linearizable, so it succeeds only with a majority of the voters."""
        try:
            await self.ask("kv/range", key=b"relay")
        except EtcdError as error:
            return error
        return None

    async def close(self) -> None:
        await self._session.close()


def _refusal(status: int, content: bytes) -> Exception:
    kind = _MemberError if status >= HTTPStatus.INTERNAL_SERVER_ERROR else RefusedError
    return kind(content.decode(errors="replace"))


def _prefixed(body: bytes, prefix: bytes) -> bytes:
    return _BEFORE_A_KEY.sub(lambda found: found[0] + prefix, body)


def _taken(reply: bytes, prefix: bytes) -> bytes:
    if _LATE_ERROR.search(reply):
        raise _MemberError(reply.decode(errors="replace"))
    return reply.replace(b'"' + prefix, b'"')
