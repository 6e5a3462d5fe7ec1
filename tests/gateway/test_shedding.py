"""A front that cannot keep up refuses new requests, and serves nobody who has left."""

import asyncio
import json
import socket
import time
from collections import Counter
from contextlib import ExitStack
from functools import partial

import pytest
from msgspec.structs import replace

from relay.front.http.plain_port import PlainPort
from relay.front.http.shedding import FEW_REQUESTS, LEAST_ROOM, RETRY_AFTER_S, Room, Shedding
from relay.front.streams.pending_requests import HeldStream
from relay.front.streams.wake_queue import MOST_NEW_A_PASS, WakeQueue
from relay.gateway.event_loop import LAGS_KEPT, Lateness
from tests.gateway.paper_cells import PaperCells, conversation
from tests.known_issues.marks import known_issue

CHAT, MESSAGES = "/v1/chat/completions", "/v1/messages"


def room_with(requests: int, caller: object = "flood") -> Room:
    (room := Room()).count(caller, requests, "other")
    return room


def is_late_after(*lags_s: float) -> bool:
    lateness = Lateness()
    for lag_s in lags_s:
        lateness.observe(lag_s)
    return lateness.is_late()


def test_a_pause_is_no_overload_and_an_overload_ends_with_its_cause():
    overload = [0.2] * 100

    assert not is_late_after(60, 0.5, 0.2) and is_late_after(*overload)
    assert not is_late_after(*overload, *[0] * (LAGS_KEPT // 2))


def test_nothing_is_refused_until_a_loop_is_late():
    (room := room_with(100_000)).see(1, is_late=False)

    assert room.takes(1, "other")


def test_a_machine_that_is_always_late_still_takes_ordinary_load():
    room = room_with(LEAST_ROOM - 1)
    for second in range(1000):
        room.see(second, is_late=True)

    assert LEAST_ROOM > 300 and room.takes(1000, "other")


def test_requests_come_in_again_as_soon_as_the_load_goes_and_soon_there_is_no_bound():
    (room := room_with(2000)).see(0.1, is_late=True)
    assert not room.takes(0.1, "other")

    room.count("flood", -100, "other")
    assert room.takes(0.1, "other")
    room.count("flood", 8100, "other")
    assert not room.takes(1, "other") and room.takes(10, "other")


def test_many_quiet_callers_are_bounded_too():
    room = Room()
    for caller in range(2000):
        room.count(caller, 1, "quiet")
    room.see(0.1, is_late=True)

    assert room.is_quiet("new") and not room.takes(0.1, "quiet")


@pytest.mark.parametrize(("flood", "spared"), [("resume", "quiet"), ("quiet", "resume")])
def test_resumes_and_quiet_callers_do_not_keep_each_other_out(flood, spared):
    (room := Room()).count("flood", 2000, flood)
    room.see(0.1, is_late=True)

    assert not room.takes(0.1, flood) and room.takes(0.1, spared)


def answer_of_a_full_front(
    path: str, key: str, *parts: bytes, method: str = "POST"
) -> tuple[int, dict, bytes]:
    """The route echoes the body. The key `flood` has filled the room."""
    sent, arriving = list[dict](), [{"body": part, "more_body": part is not parts[-1]} for part in parts]

    async def receive() -> dict:
        return arriving.pop(0)

    async def send(message: dict) -> None:
        sent.append(message)

    async def echo(_scope, receive, send) -> None:
        await send({"status": 200, "headers": []})
        await send({"body": b"".join([(await receive())["body"] for _ in parts])})

    (room := room_with(2 * LEAST_ROOM, ("flood",))).see(time.monotonic(), is_late=True)
    scope = {"type": "http", "method": method, "path": path, "headers": [(b"x-api-key", key.encode())]}
    asyncio.run(Shedding(echo, room, (CHAT, MESSAGES), lambda: None)(scope, receive, send))
    return sent[0]["status"], dict(sent[0]["headers"]), sent[1]["body"]


@pytest.mark.parametrize(("path", "kind"), [(CHAT, None), (MESSAGES, "error")])
def test_a_refusal_is_in_its_dialect_and_says_when_to_come_back(path, kind):
    status, headers, body = answer_of_a_full_front(path, "flood", b"{}")

    refusal = json.loads(body)
    assert (status, refusal.get("type"), refusal["error"]["code"]) == (429, kind, "full")
    assert RETRY_AFTER_S[0] <= int(headers[b"retry-after"]) <= RETRY_AFTER_S[1]


def test_a_quiet_caller_a_resume_and_a_health_check_pass_a_flood_with_their_whole_bodies():
    assert FEW_REQUESTS < LEAST_ROOM
    assert answer_of_a_full_front(CHAT, "quiet", b"{", b"}") == (200, {}, b"{}")
    assert answer_of_a_full_front(CHAT, "flood", b'{"res', b'ume":', b"{}}") == (200, {}, b'{"resume":{}}')
    assert answer_of_a_full_front("/health", "flood", b"", method="GET")[0] == 200


def test_the_plain_port_serves_nobody_who_hung_up_in_its_queue():
    heard = list[bytes]()

    class Listener(asyncio.Protocol):
        def connection_made(self, transport) -> None:
            self.transport = transport

        def data_received(self, data: bytes) -> None:
            heard.append(data)
            self.transport.close()

    async def serve(listener: socket.socket) -> None:
        port = PlainPort(listener, Listener)
        async with asyncio.timeout(30):
            while heard.count(b"living") < 100:  # noqa: ASYNC110
                await asyncio.sleep(0.01)
        port.close()

    with ExitStack() as stack:
        listener = socket.create_server(("127.0.0.1", 0), backlog=512)
        for word in [b"dead"] * 200 + [b"living"] * 100:
            (caller := stack.enter_context(socket.create_connection(listener.getsockname()))).send(word)
            if word == b"dead":
                caller.close()
        asyncio.run(serve(listener))

    assert b"dead" not in heard


def test_a_pass_that_a_flood_has_made_long_serves_every_stream_and_only_some_of_the_flood():
    queue, woken = WakeQueue(), Counter[str]()
    for _ in range(1500):
        queue.add(partial(woken.update, ["stream"]))
        queue.add_new(partial(woken.update, ["flood"]), "flood")

    queue.wake(waited_s=0.1)

    assert woken == {"stream": 1500, "flood": MOST_NEW_A_PASS}


def test_new_streams_avoid_a_late_cell_and_are_shed_only_once_all_are_late():
    cells = PaperCells([4, 4], fronts=1)
    ((front, spec),) = cells.fronts.items()

    def fall_behind(cell: str) -> None:
        late = replace(front.table.cells[cell].standing, is_late=True)
        front.receive(front.table.cells[cell].coordinators["coordinator"], [late], cells.now_s)

    fall_behind("0")
    streams = [HeldStream((), conversation(n, 9), [], since_s=cells.now_s, spec=spec) for n in range(50)]
    for stream in streams:
        front.open(stream, cells.now_s)

    assert {each.cell.order.id for each in streams} == {"1"} and not front.table.are_all_late(cells.now_s)
    fall_behind("1")
    assert front.table.are_all_late(cells.now_s)


@known_issue("H2260")
def test_a_tenant_with_a_few_more_streams_is_not_refused_in_anothers_flood() -> None:
    (room := room_with(2 * LEAST_ROOM)).count("steady", FEW_REQUESTS, "quiet")

    room.see(0.1, is_late=True)

    assert room.takes(0.1, "quiet" if room.is_quiet("steady") else "other")
