"""Which cell a front gives a stream to, and which pools a stream may pass between."""

import pytest

from relay.control.node_config import PoolConfig
from relay.front.streams.coordinator_table import Home, Spec
from relay.front.streams.dispatcher import MAX_CELLS_TRIED, Front
from relay.front.streams.pending_requests import Bill, HeldStream, Item, Question
from relay.gateway.protocol.bills import Label
from relay.gateway.protocol.messages import Accepted, Ask, Ended, Refusal, Standing, Update
from relay.gateway.protocol.timing import FrontTiming
from relay.placement.terms import Reason
from relay.placement.timing import HEARTBEAT_S
from tests.gateway.paper_cells import PaperCells, conversation

SHORT, LONG = 50, 2000


def test_one_tenants_long_conversations_go_by_the_cells_sizes_and_stay_when_a_cell_is_crowded():
    cells, jobs = PaperCells([24, 24, 12]), [conversation(number, LONG) for number in range(1500)]
    homes = cells.serve(jobs, 1500)
    assert cells.imbalance < 1.1

    cells.rings["0"] = 12

    assert cells.serve(jobs, 1500) == homes


def test_short_prompts_follow_the_rings_that_still_serve():
    cells = PaperCells([24] * 4)
    cells.rings["0"] = 6

    cells.serve([conversation(number, SHORT) for number in range(3000)], 3000)

    assert cells.imbalance < 1.25


def test_a_popular_opening_spreads():
    cells = PaperCells([24] * 4)

    cells.serve([conversation(0, LONG)] * 4000, 4000)

    assert cells.imbalance < 1.25


def test_a_new_cell_takes_only_its_own_share_of_the_conversations():
    jobs = [conversation(number, LONG) for number in range(500)]

    before, after = (PaperCells([24] * count).serve(jobs, 100) for count in (4, 5))

    assert all(new in (old, "4") for old, new in zip(before, after, strict=True))
    assert after.count("4") == pytest.approx(100, rel=0.25)


def test_a_request_that_every_cell_refuses_tries_only_a_few():
    (front, spec), tried = *PaperCells([24] * 15, fronts=1).fronts.items(), []
    front.open(stream := HeldStream((), conversation(0, SHORT), [], since_s=0, spec=spec), 0)

    while stream.coordinator:
        tried.append(stream.cell)
        front.receive(stream.coordinator, [Ended(stream.ticket, Reason.FULL)], 0)

    assert len(set(tried)) == len(tried) == MAX_CELLS_TRIED and stream.failure.reason is Reason.FULL


def test_a_model_is_unhealthy_only_once_each_of_its_cells_has_said_so():
    [(front, spec)], asked = PaperCells([24] * 3, fronts=1).fronts.items(), set()
    front.open(question := Question(Ask(0, (), "/health"), since_s=0, spec=spec), 0)

    while question.coordinator:
        asked.add(question.coordinator.cell)
        front.receive(question.coordinator, [Refusal(question.ticket, 503, "unavailable", "No ring")], 0)

    assert len(asked) == 3 and question.failure.message == "No ring"


def test_a_command_does_not_travel_by_a_pool_that_is_about_to_close():
    [(front, spec)] = PaperCells([1, 1], fronts=1).fronts.items()
    node_config = [PoolConfig("0", "a", (), ("coordinator",)), PoolConfig("1", "a", ("a",), ("coordinator",))]
    front.table.follow(node_config, {"a": spec}, 0)
    front.tick(0)

    front.open(question := Question(Ask(0, (), "/admin/models"), since_s=0), 0)

    assert question.coordinator.cell.order.names


class Replacement:
    """A stream has begun in the old pool.

    Then the new one takes its name, and the old leaves the node config.
    """

    def __init__(self, arithmetic: str, name: str = "toy") -> None:
        self.front, self.now_s = Front(Home(FrontTiming())), 0.0
        self._specs = {"old": Spec("weights=a", 9), "new": Spec("weights=a", 9)}
        self._arithmetic = {"old": "1", "new": arithmetic}
        self.front.table.follow([PoolConfig("old", "old", ("toy",), ("coordinator",))], self._specs, 0)
        self.run_for(1)
        self.stream = stream = self.open("old")
        self.front.receive(stream.coordinator, [Accepted(stream.ticket, 0), Update(stream.ticket, 0, [5])], 1)
        self.front.table.follow([PoolConfig("new", "new", (name,), ("coordinator",))], self._specs, 1)

    def open(self, spec: str) -> HeldStream:
        stream = HeldStream((), conversation(0, SHORT), [], since_s=self.now_s, spec=self._specs[spec])
        self.front.open(stream, self.now_s)
        return stream

    def run_for(self, seconds: float, refusing: HeldStream | None = None) -> None:
        for _ in range(round(seconds / HEARTBEAT_S)):
            self.now_s += HEARTBEAT_S
            self.front.tick(self.now_s)
            for cell in self.front.table.linked:
                fingerprint = f"weights=a arithmetic={self._arithmetic[cell.order.id]}"
                said = [Standing(fingerprint, is_ready=not refusing)]
                said += [Ended(refusing.ticket, Reason.UNAVAILABLE)] if refusing else []
                self.front.receive(cell.coordinators["coordinator"], said, self.now_s)


def test_a_stream_goes_on_in_a_replacement_that_gives_the_same_tokens():
    (change := Replacement(arithmetic="1")).run_for(1)

    assert change.stream.coordinator.cell.order.id == "new" and change.stream.message(0).committed == (5,)


@pytest.mark.parametrize(("arithmetic", "name"), [("2", "toy"), ("1", "other")])
def test_a_stream_goes_to_no_other_model(arithmetic, name):
    (change := Replacement(arithmetic, name)).run_for(FrontTiming().stall_s + 1)

    assert change.stream.failure.reason is Reason.STALLED and change.stream.cell.order.id == "old"


def test_a_request_waits_for_a_pool_that_has_just_taken_the_name_but_not_for_ever():
    stream = (change := Replacement(arithmetic="2")).open("new")

    change.run_for(FrontTiming().stall_s - 1, refusing=stream)
    assert not stream.failure
    change.run_for(3, refusing=stream)
    assert stream.failure.reason is Reason.UNAVAILABLE


def test_a_requests_choices_go_to_one_coordinator_though_others_share_a_lost_ones_streams():
    front, spec = Front(Home(FrontTiming())), Spec("weights=a", 9)
    front.table.follow([PoolConfig("0", "a", ("toy",), ("lost", "one", "other"))], {"a": spec}, 0)
    front.tick(0)
    for name in ("one", "other"):
        front.receive(front.table.cells["0"].coordinators[name], [Standing("weights=a")], 0)
    items = [Item(bill, lambda: None, choice) for bill in (Bill(Label()), Bill(Label())) for choice in (0, 1)]
    streams = [HeldStream((), conversation(0, SHORT), [], item, since_s=0, spec=spec) for item in items]

    for stream in streams:
        front.open(stream, 0)

    assert [each.coordinator.address for each in streams] == ["one", "one", "other", "other"]
