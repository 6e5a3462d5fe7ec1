"""A front that has more callers than it can serve fails those that it should spare."""

import asyncio
import socket
import subprocess
import sys
from collections import Counter
from contextlib import ExitStack, suppress
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest
from starlette.types import Message

from relay.front.app import build_app
from relay.front.http import shedding
from relay.front.models.open_model import OpenModel
from relay.front.request.parsed_request import DirectReply
from relay.front.request.preprocessor import Preprocessor
from relay.gateway import process_pool
from relay.gateway.errors import ApiError
from relay.gateway.protocol.messages import Keys
from tests.known_issues.marks import known_issue
from tests.support.virtual import in_virtual_time, now_s

pytestmark = pytest.mark.untimed

GOOD, REVOKED = "sk-good", "sk-revoked"


@pytest.mark.long
@pytest.mark.parametrize("flood", [0, pytest.param(1000, marks=known_issue("S3024"))])
def test_callers_with_a_revoked_key_get_no_tenant_refused(flood: int) -> None:
    statuses, room = list[int](), shedding.Room()

    async def tenant_of(keys: Keys, _path: str) -> str:
        if GOOD in keys:
            return "acme"
        await asyncio.sleep(5)  # The coordinator is as late as the front.
        raise ApiError(401, "invalid_api_key", "")

    async def prepare(*_: object) -> None:
        await asyncio.Event().wait()  # So each request that is let in stays open.

    coordinators = Mock(tenant_of=tenant_of)
    models = Mock(coordinators=coordinators, prepare=prepare, longest_context=1000)
    app = build_app(models, room, (), any_host=True)

    async def post(key: str) -> None:
        async def send(message: Message) -> None:
            if key == GOOD and "status" in message:
                statuses.append(message["status"])

        headers = [(b"x-api-key", key.encode()), (b"content-length", b"2")]
        scope = {"type": "http", "method": "POST", "path": "/v1/completions", "query_string": b""}
        body = AsyncMock(return_value={"type": "http.request", "body": b"{}"})
        await app(scope | {"headers": headers, "client": (key, 1)}, body, send)

    async def story() -> None:
        tasks = [asyncio.create_task(post(key)) for key in [GOOD] * 16 + [REVOKED] * flood]
        await asyncio.sleep(1)
        room.see(now_s(), is_late=True)
        tasks.append(asyncio.create_task(post(GOOD)))
        await asyncio.sleep(2)

    in_virtual_time(story(), shedding)

    assert statuses == []


@pytest.mark.parametrize("flood", [50, pytest.param(3000, marks=known_issue("H3023"))])
def test_the_check_of_a_running_answer_does_not_wait_behind_new_requests(
    monkeypatch: pytest.MonkeyPatch, flood: int
) -> None:
    async def ask(*_: object) -> bytes:
        await asyncio.sleep(process_pool.HELPERS / 100)  # A front that is late prepares 100 a second.
        return msgspec.msgpack.encode(DirectReply(b"null"))

    monkeypatch.setattr(process_pool, "_fork_parent", Mock())
    monkeypatch.setattr(process_pool.ProcessPool, "_fork_helper", AsyncMock())
    monkeypatch.setattr(process_pool.ProcessPool, "_ask", ask)
    facts = Mock(names=("model",), fingerprint="", token_bytes=[])
    model = OpenModel(facts, Preprocessor(Mock(), {}, ()), Mock(preparing=Counter()), Mock())

    async def arrive(tenant: str) -> None:
        with suppress(ApiError):
            await model.prepare("/v1/completions", tenant, bytearray(b"{}"))

    async def wait_for_a_check_s() -> float:
        await asyncio.wait([asyncio.create_task(arrive(str(n))) for n in range(flood)], timeout=0.1)
        await model.check_schema("quiet", b"{}")
        return now_s()

    assert in_virtual_time(wait_for_a_check_s()) < 5


# Each pass of the loop accepts at least one caller, so no speed decides how many it has taken.
FRONT_WITH_256_DESCRIPTORS = """
import asyncio, resource, socket, sys
from relay.front.http.plain_port import PlainPort

async def main():
    resource.setrlimit(resource.RLIMIT_NOFILE, (256, 256))
    port = PlainPort(socket.socket(fileno=int(sys.argv[1])), asyncio.Protocol)
    for _ in range(1000):
        await asyncio.sleep(0)
    try:
        socket.socket().close()
        print("it can dial")
    except OSError as error:
        print(error)

asyncio.run(main())
"""


@pytest.mark.parametrize("clients", [10, pytest.param(300, marks=known_issue("H3025"))])
def test_clients_leave_a_front_a_descriptor_to_dial_its_coordinator_with(clients: int) -> None:
    with ExitStack() as stack:
        listener = stack.enter_context(socket.create_server(("127.0.0.1", 0), backlog=512))
        for _ in range(clients):
            stack.enter_context(socket.create_connection(listener.getsockname()))

        command = [sys.executable, "-c", FRONT_WITH_256_DESCRIPTORS, str(listener.fileno())]
        printed = subprocess.check_output(command, pass_fds=[listener.fileno()], text=True)

    assert printed == "it can dial\n"
