"""Clusters that have the machines to serve, and do not, or not for a long while."""

from msgspec.structs import replace

from relay.cluster.catalog import Phase
from relay.control.node_config import PoolConfig
from relay.control.planner.sizing import fitting_order
from relay.front.streams.coordinator_table import Home, Spec
from relay.front.streams.dispatcher import Front
from relay.front.streams.pending_requests import HeldStream
from relay.gateway.protocol.messages import Standing
from relay.gateway.protocol.timing import FrontTiming
from relay.placement.timing import HEARTBEAT_S
from tests.control.planning import tight_fit
from tests.control.pool_world import TICK_S, World, needs
from tests.gateway.paper_cells import conversation
from tests.gateway.paper_front import cut_off as cut_off
from tests.known_issues.marks import known_issue


@known_issue("H734")
def test_a_gateway_that_is_paused_as_it_switches_does_not_turn_to_a_pool_that_was_given_up() -> None:
    world = World(0, [2] * 4, needs(2, rings=1))
    pool, paused = world.ask("g-1", "b", needs(2)), world.gateways["g-0"]
    while "b" not in paused.specs or pool not in paused.catalog.pools:
        world.run_for(TICK_S)
    paused.late = world.now_s + 60, paused.catalog.advance([pool], Phase.SWITCHING)
    paused.deaf_until_s = world.now_s + 65

    other = world.gateways["g-1"]
    other.catalog = other.catalog.merge(other.catalog.advance([pool], Phase.CANCELLED))
    world.run_for(90)

    assert world.refused == 0


@known_issue("H734")
def test_a_posting_that_is_recorded_late_does_not_win_a_tie_with_one_that_has_been_acted_on() -> None:
    world = World(0, [2] * 4, needs(2, rings=1))
    other, late = sorted([world.ask("g-0", "b", needs(1)), world.ask("g-0", "c", needs(1), "more")])
    decided = (catalog := world.catalog).post(["w-3"], late)

    catalog = catalog.merge(catalog.post(["w-3"], other)).merge(catalog.advance([other], Phase.OPEN))

    assert catalog.merge(decided).pool_of("w-3") == other


@known_issue("H1061")
def test_a_request_does_not_go_on_waiting_for_a_pool_that_was_cancelled_before_it_had_a_machine() -> None:
    front, specs = Front(Home(FrontTiming())), {each: Spec(f"weights={each}", 2**31) for each in "ab"}
    old, new = PoolConfig("a", "a", (), ("coordinator",), 1), PoolConfig("b", "b", (), ("coordinator",))
    front.table.follow([replace(old, names=("main",))], specs, 0)
    front.table.follow([old, replace(new, names=("main",))], specs, 0)
    front.open(stream := HeldStream((), conversation(1, 2), [], since_s=0, spec=specs["b"]), 0)

    front.table.follow([replace(old, names=("main",)), new], specs, 0)
    for beat in range(int(30 / HEARTBEAT_S)):
        front.tick(now_s := beat * HEARTBEAT_S)
        for cell in front.table.linked:
            standing = Standing(cell.spec.fingerprint, is_ready=cell.order.machines > 0)
            front.receive(cell.coordinators["coordinator"], [standing], now_s)

    assert stream.failure or stream.cell is front.table.cells["a"]


@known_issue("H546")
def test_two_dozen_unlike_machines_that_only_just_hold_the_model_form_a_ring() -> None:
    assert fitting_order(*tight_fit(24, spare_share=0.03, seed=2))
