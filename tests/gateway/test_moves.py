"""A front moves streams as fast as their next coordinator takes them, and not for ever."""

from collections import Counter

import pytest
from msgspec.structs import replace

from relay.control.node_config import PoolConfig
from relay.front.streams.coordinator_table import Coordinator, Home, Spec
from relay.front.streams.dispatcher import Effect, Front, Send
from relay.front.streams.moves import LEAST_TOKENS, WINDOW_TOKENS
from relay.front.streams.pending_requests import HeldStream
from relay.gateway.protocol.messages import Accepted, Standing, Start, Taken, Update
from relay.gateway.protocol.timing import FrontTiming
from relay.placement.pool_load import PoolLoad
from relay.placement.terms import Reason
from relay.placement.timing import HEARTBEAT_S
from tests.gateway.paper_cells import conversation

WINDOW, STALL_S = WINDOW_TOKENS // LEAST_TOKENS, FrontTiming().stall_s
WELL, DOWN = Standing("weights=a"), Standing("weights=a", is_ready=False)


class Cluster:
    """One front. Each coordinator says only its `Standing`, if it has one, until a test has it say more."""

    def __init__(self, *cells: tuple[str, ...]) -> None:
        self.front, self.now_s, self._spec = Front(Home(FrontTiming())), 0.0, Spec("weights=a", 9)
        pools = [PoolConfig(names[0], "a", ("toy",), names, 1) for names in cells]
        self.front.table.follow(pools, {"a": self._spec}, 0)
        self.standings: dict[str, Standing | None] = {name: WELL for names in cells for name in names}
        self.starts = {name: list[Start]() for name in self.standings}  # That each has yet to take.
        self.run_for(1)

    def coordinator(self, name: str) -> Coordinator:
        return next(cell.coordinators[name] for cell in self.front.table.linked if name in cell.coordinators)

    def open(self, count: int, *, is_running: bool, tokens: int = 5) -> list[HeldStream]:
        jobs = (replace(conversation(number, tokens), max_tokens=1000) for number in range(count))
        streams = [HeldStream((), job, [], since_s=self.now_s, spec=self._spec) for job in jobs]
        for stream in streams:
            self.front.open(stream, self.now_s)
            said = [Accepted(stream.ticket, 0), Update(stream.ticket, 0, [5] * is_running)]
            self.front.receive(stream.coordinator, said, self.now_s)
        return streams

    def kill(self, name: str) -> None:
        self.standings[name] = None
        self._note(self.front.on_link_lost(self.coordinator(name), self.now_s))

    def take(self, name: str) -> list[Start]:
        starts, self.starts[name] = self.starts[name], []
        said = [each for start in starts for each in (Taken(start.ticket), Accepted(start.ticket, 0))]
        self.front.receive(self.coordinator(name), said, self.now_s)
        return starts

    def run_for(self, seconds: float) -> None:
        for _ in range(round(seconds / HEARTBEAT_S)):
            self.now_s += HEARTBEAT_S
            self._note(self.front.tick(self.now_s))
            for name, standing in self.standings.items():
                if standing:
                    self.front.receive(self.coordinator(name), [standing], self.now_s)

    def _note(self, effects: list[Effect]) -> None:
        for effect in effects:
            if isinstance(effect, Send) and isinstance(effect.message, Start):
                self.starts[effect.coordinator.address].append(effect.message)


def places(streams: list[HeldStream]) -> Counter[str | None]:
    return Counter(each.coordinator.address if each.coordinator else None for each in streams)


@pytest.mark.parametrize(("tokens", "window"), [(5, WINDOW), (4 * LEAST_TOKENS - 1, WINDOW // 4)])
def test_a_lost_coordinators_streams_go_as_fast_as_the_next_takes_them(tokens, window):
    streams = (cluster := Cluster(("a", "b"))).open(3 * window, is_running=True, tokens=tokens)

    cluster.kill("a")

    for _ in range(3):
        cluster.run_for(1)
        assert len(cluster.take("b")) == window
    assert places(streams) == {"b": 3 * window}


def test_running_streams_wait_for_no_queued_request():
    (cluster := Cluster(("a", "b"))).open(2 * WINDOW, is_running=False)
    running = cluster.open(10, is_running=True)

    cluster.kill("a")

    assert places(running) == {"b": 10}
    assert [each.was_running for each in cluster.take("b")] == [True] * 10 + [False] * WINDOW


def test_a_coordinator_that_was_silent_for_a_moment_keeps_the_streams_that_no_other_had_taken():
    streams = (cluster := Cluster(("a", "b"))).open(3 * WINDOW, is_running=True)

    cluster.standings["a"] = None
    cluster.run_for(1.5)
    cluster.standings["a"] = WELL
    cluster.run_for(0.1)
    cluster.take("b")
    cluster.run_for(5)

    assert places(streams) == {"a": 2 * WINDOW, "b": WINDOW}


def two_cells_with_streams_in_the_first(running: int, queued: int) -> tuple[Cluster, list[HeldStream]]:
    cluster = Cluster(("a",), ("b",))
    cluster.standings["b"] = DOWN
    cluster.front.table.wake(cluster.now_s)
    cluster.run_for(3)
    streams = cluster.open(queued, is_running=False) + cluster.open(running, is_running=True)
    assert places(streams) == {"a": running + queued}
    return cluster, streams


def test_a_lost_cells_streams_go_as_fast_as_another_takes_them_and_the_running_ones_first():
    cluster, streams = two_cells_with_streams_in_the_first(running=2 * WINDOW, queued=10)

    cluster.standings = {"a": DOWN, "b": WELL}
    cluster.run_for(2.5)

    assert [each.was_running for each in cluster.take("b")] == [True] * WINDOW
    cluster.run_for(1)
    assert places(streams) == {"b": 2 * WINDOW + 10}


def test_a_lost_cells_running_streams_go_to_one_where_only_new_requests_are_waiting():
    cluster, (queued, running) = two_cells_with_streams_in_the_first(running=1, queued=1)

    cluster.standings = {"a": DOWN, "b": Standing("weights=a", load=PoolLoad(1, 100, wait_s=30))}
    cluster.run_for(3)

    assert (running.coordinator.address, queued.coordinator.address) == ("b", "a")


def fall_silent_in_turns(cluster: Cluster, stream: HeldStream, stay_s: float) -> None:
    """Its coordinator takes it, gives it no token for `stay_s`, and then is silent until it has left."""
    name = stream.coordinator.address
    cluster.take(name)
    cluster.run_for(stay_s)
    cluster.standings[name] = None
    cluster.run_for(1)
    cluster.standings[name] = WELL


def test_a_stream_that_is_passed_back_and_forth_ends_with_its_prefix_after_the_time_for_a_stall():
    (stream,) = (cluster := Cluster(("a", "b"))).open(1, is_running=True)

    while not stream.failure and cluster.now_s < 2 * STALL_S:
        fall_silent_in_turns(cluster, stream, stay_s=1)

    assert stream.failure and (stream.failure.reason, stream.tokens) == (Reason.STALLED, [5])
    assert STALL_S <= cluster.now_s - stream.silent_from_s <= STALL_S + 4


def test_a_request_that_waits_its_turn_between_moves_is_not_stalled():
    (stream,) = (cluster := Cluster(("a", "b"))).open(1, is_running=False)

    for _ in range(10):
        fall_silent_in_turns(cluster, stream, stay_s=STALL_S / 3)

    assert not stream.failure


def test_a_stream_that_has_a_token_between_moves_goes_on():
    (stream,) = (cluster := Cluster(("a", "b"))).open(1, is_running=True)

    while cluster.now_s < 2 * STALL_S:
        cluster.take(stream.coordinator.address)
        cluster.front.receive(
            stream.coordinator, [Update(stream.ticket, len(stream.tokens), [5])], cluster.now_s
        )
        fall_silent_in_turns(cluster, stream, stay_s=1)

    assert not stream.failure
