"""What a client sees while its usage is being saved (P28, P117)."""

import asyncio
import json

import pytest

from relay.front.outbox import SETTLE_S, Outbox
from relay.front.reply.writers import KEEP_ALIVE_S
from relay.front.streams.dispatcher import Send
from relay.front.streams.pending_requests import Bill, HeldStream, Item
from relay.gateway.protocol.bills import Label
from relay.gateway.protocol.messages import Accepted, Told
from tests.gateway.billing import PATH, model, report_of
from tests.gateway.paper_cells import PaperCells, conversation
from tests.gateway.scripted import ScriptedGateway

pytestmark = pytest.mark.untimed

BODY = json.dumps({"prompt": "x", "stream": True}).encode()


class SlowUsageLogs(ScriptedGateway):
    def __init__(self) -> None:
        super().__init__(model())
        self.says("a few words")
        self.is_settling, self.is_saved, self.outcome = asyncio.Event(), asyncio.Event(), None

    async def settle(self, report, bill) -> bool:
        self.is_settling.set()
        return await self.is_saved.wait()

    def report(self, report, bill) -> None:
        self.outcome = report.summary.outcome


def test_a_client_that_leaves_at_its_finish_reason_has_had_a_complete_answer():
    gateway = SlowUsageLogs()

    async def send(message) -> None:
        if b'"finish_reason":"stop"' in message.get("body", b""):
            await gateway.is_settling.wait()
            message["more_body"] = False  # The connection ends.
            asyncio.get_running_loop().call_later(0.1, gateway.is_saved.set)

    asyncio.run(gateway.serve(PATH, BODY, send))

    assert gateway.outcome == "complete"


@pytest.mark.long
def test_a_stream_is_kept_alive_while_its_usage_is_saved():
    gateway = SlowUsageLogs()

    async def send(message) -> None:
        if b": keep-alive" in message.get("body", b""):
            gateway.is_saved.set()

    asyncio.run(asyncio.wait_for(gateway.serve(PATH, BODY, send), 24 * KEEP_ALIVE_S))


@pytest.mark.long
def test_no_reply_waits_long_for_a_coordinator_that_has_gone():
    outbox, report = Outbox(lambda *_: asyncio.Event().wait(), print), report_of("waiting")

    assert not asyncio.run(asyncio.wait_for(outbox.settle(report, Bill(report.label)), 40 * SETTLE_S))


def test_a_coordinator_is_told_a_requests_counts_once_for_all_its_choices():
    cells, line = PaperCells([1], fronts=1), report_of("").line
    ((front, spec),) = cells.fronts.items()
    bill, counts = Bill(Label()), iter([line])
    for choice in range(3):
        item = Item(bill, lambda: next(counts), choice)
        front.open(stream := HeldStream((), conversation(0, 9), [], item, since_s=0, spec=spec), 0)
        front.receive(stream.coordinator, [Accepted(stream.ticket, 0)], 0)

    effects = front.tick(cells.now_s + front.home.timing.tell_s)

    assert effects == [Send(stream.coordinator, Told({stream.ticket: line}))]
