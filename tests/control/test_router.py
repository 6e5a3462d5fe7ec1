"""A request goes where it costs least: to its pages, but never so far as to swamp a ring."""

from collections import Counter

from msgspec.structs import replace

from relay.backend.interface import Sampling
from relay.placement.affinity import ranked
from relay.placement.record import Ring
from relay.placement.router import Candidate, Route
from relay.placement.speed import Speed
from relay.placement.timing import Timing
from relay.ring.messages import Cost, Job, Load, RingStatus
from tests.control.planning import Cluster


def ring(number: int, sequences: int = 0, row_s: float = 40e-6, **status) -> Candidate:
    loads = (Load(Cost(0.005, row_s)),)
    idle = RingStatus(number, 1, sequences, capacity_pages=75_000, idle_trip_s=0.1, loads=loads)
    said = replace(idle, **status)
    return Candidate(said, 0, Speed(said.idle_trip_s, said.loads[0].cost.row_s))


def job(tenant: str, length: int = 600) -> Job:
    return Job(tenant, tuple(range(length)), 500, Sampling(0))


def turn(length: int = 20_000) -> Route:
    """Ring 0 has all but its last 800 tokens."""
    return Route(job("a", length), {0: length - 800, 1: 0})


def test_gateways_agree_on_a_prefix_and_tenants_spread():
    rings = [ring(number) for number in range(8)]
    homes = [Route(job(str(tenant))).choose(rings) for tenant in range(100)]
    assert homes == [Route(job(str(tenant), 900)).choose(rings[::-1]) for tenant in range(100)]
    assert set(homes) == set(range(8))


def test_conversations_with_one_system_prompt_share_their_first_ring_and_no_other():
    chats = [replace(job("a"), prompt=(*range(9000), number), opening=9001) for number in range(200)]
    orders = [ranked(chat, range(16)) for chat in chats]
    assert [len({order[rank] for order in orders}) for rank in (0, 1)] == [1, 15]
    assert orders == [ranked(replace(chat, prompt=(*chat.prompt, 1, 2)), range(16)) for chat in chats]


def test_a_tenant_with_a_quarter_of_the_traffic_does_not_swamp_a_ring():
    loads = Counter()
    for request in range(2400):
        tenant = "hot" if request % 4 == 0 else str(request % 37)
        loads[Route(job(tenant)).choose([ring(number, loads[number]) for number in range(8)])] += 1
    assert max(loads.values()) <= 1.12 * 300


def test_a_conversation_stays_on_a_ring_with_twice_the_load_and_a_long_prompt_to_read():
    home = ring(0, 8, reserved_pages=10_000, waiting_prompts=1, waiting_rows=100_000)
    assert turn().choose([home, ring(1, 4, reserved_pages=5000)]) == 0


def test_a_ring_that_has_had_no_long_text_is_not_taken_to_prefill_one_cheaply():
    home = ring(0, loads=(Load(Cost(0.005, 40e-6, far_slot_s=1.5e-7)),))
    assert turn().choose([home, ring(1), ring(2)]) == 0


def test_a_ring_that_seems_slow_during_a_long_prefill_keeps_its_conversations():
    home = Ring(Cluster(1).plans[0], Timing(), 0)
    for report, idle_trip_s in enumerate([0.1] + [0.6] * 300):
        home.on_status(ring(0, trip_s=0.1, idle_trip_s=idle_trip_s).status, None, report / 10)
    assert turn().choose([home.candidate(), ring(1), ring(2)]) == 0


def test_a_conversation_moves_if_that_is_quicker():
    swamped, full = ring(0, 300), ring(0, reserved_pages=74_990)
    for home in (swamped, full, ring(0, waiting_prompts=200, waiting_rows=100_000)):
        assert turn(1400).choose([home, ring(1)]) == 1


def test_a_turn_waits_for_its_own_ring_for_as_long_as_its_pages_save():
    assert [turn().choose([ring(1)], [ring(0)], waited_s) for waited_s in (0, 3, 10)] == [0, 0, 1]
    assert turn(100_000).choose([ring(1)], [ring(0)], 10) == 0


def test_nothing_waits_for_a_ring_that_has_no_more_of_its_prompt():
    assert Route(job("a"), {0: 512, 1: 512}).choose([ring(1, 200)], [ring(0)]) == 1


def test_long_contexts_count_towards_a_rings_load():
    home = Route(job("a")).choose([ring(0), ring(1)])
    assert Route(job("a")).choose([ring(home, 100, reserved_pages=40_000), ring(1 - home, 100)]) == 1 - home


def shares(streams: int, **slower) -> list[int]:
    loads = [0, 0, 0]
    for request in range(streams):
        rings = [ring(0, loads[0]), ring(1, loads[1]), ring(2, loads[2], **slower)]
        loads[Route(job(str(request), 50)).choose(rings)] += 1
    return loads


def test_a_slow_ring_gets_fewer_streams():
    assert shares(200, idle_trip_s=0.22)[2] == 0
    fast, _, slow = shares(900, row_s=160e-6)
    assert fast / 4 <= slow <= fast / 2.5


def test_noise_in_the_measured_speeds_moves_no_stream():
    loads = shares(900, idle_trip_s=0.12, row_s=34e-6)
    assert max(loads) - min(loads) <= 5


def test_the_choices_of_one_request_prefill_its_prompt_once():
    held, asked = {0: 0, 1: 0}, job("a", 20_000)
    first = Route(asked, held).choose([ring(0), ring(1)])
    told = ring(first, waiting_rows=20_000)
    reading = Candidate(told.status, 1, told.speed)
    assert Route(asked, held).choose([reading, ring(1 - first)]) == first
