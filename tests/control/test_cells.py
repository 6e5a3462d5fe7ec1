"""A cluster grows into cells by itself, and each keeps a few gateways, whoever decides."""

from collections import Counter
from functools import reduce
from random import Random

import pytest

from relay.cluster.catalog import Catalog, Phase, Pool
from relay.cluster.cell_gateways import gateways_of, share_out
from relay.cluster.cells import SEED_RINGS, Shape, members_of
from relay.cluster.plan import Member, Peer, Plan, StageSpec, View
from relay.cluster.roster import Gateway, Roster, site_of
from relay.control.changes.growth import (
    admission,
    draining_gateways,
    may_regroup,
    opening,
    regrouping,
    staffing_with_gateways,
)
from relay.ring.messages import Cost

POOL = Pool(Phase.OPEN, 1, "5bec", ("toy",))
FOUNDED = Roster(catalog=Catalog({POOL.id: POOL}))
SITES = tuple("abcdefgh")


def names(count: int, sites: tuple[str, ...] = SITES) -> list[str]:
    return [f"{sites[number % len(sites)]}-{number:04}" for number in range(count)]


def view_of(machines: list[str]) -> View:
    """With as many rings of four as leave a spare."""
    peers = [Peer(each, 1, site_of(each), "") for each in sorted(machines, key=lambda each: each[2:])]
    rings = (peers[at : at + 4] for at in range(0, len(peers) - 4, 4))
    specs = (tuple(StageSpec(peer, 0, 1, Cost(0, 0)) for peer in ring) for ring in rings)
    plans = {number: Plan(number, 1, 1, stages, 1) for number, stages in enumerate(specs)}
    return View({peer.name: Member(peer, "worker", 0, "") for peer in peers}, plans)


def admitted(roster: Roster, machine: str, shape: Shape, newcomers=()) -> Roster:
    return roster.merge(Roster({machine: machine}, catalog=admission(roster, machine, shape, newcomers)))


def regrouped(roster: Roster, shape: Shape, down: frozenset[str] = frozenset()) -> Roster:
    if not may_regroup(roster, POOL.id, shape):
        return roster
    views = {id: view_of([each for each in own if each not in down]) for id, own in cells(roster).items()}
    return roster.merge(Roster(catalog=regrouping(roster, POOL.id, shape, views)))


def cells(roster: Roster):
    return members_of(roster, POOL.id)


def sizes(roster: Roster) -> list[int]:
    return [len(own) for own in cells(roster).values()]


def grown(machines: list[str], shape: Shape, roster: Roster = FOUNDED) -> Roster:
    """No cell but the first is ever without the machines for its first rings, at the sites that they need."""
    for machine in machines:
        roster = regrouped(admitted(roster, machine, shape), shape)
        _, *later = cells(roster).values()
        assert all(shape.by_place(own) >= shape.machines_for(SEED_RINGS) for own in later)
    return roster


def test_joiners_make_cells_of_a_hundred_and_few_of_them_ever_move():
    roster = grown(names(350), Shape(4))

    assert sizes(roster) == [100, 100, 100, 50]
    assert [roster.catalog.names_of(id) for id in cells(roster)] == [("toy",)] * 4
    assert sum(each.stamp > 0 for each in roster.catalog.assignments.values()) <= 3 * 4 * SEED_RINGS


@pytest.mark.parametrize("shape", [Shape(4, 168), Shape(4, sites=SITES[:4])])
def test_a_crowd_is_in_its_cells_before_any_of_its_workers_has_started(shape):
    roster, crowd = FOUNDED, names(700, SITES[:4])
    for number, machine in enumerate(crowd):
        roster = admitted(roster, machine, shape, crowd[:number][-40:])

    assert sizes(roster) == [100] * 7


def test_an_admission_moves_no_machine_that_may_be_in_a_ring():
    flat = FOUNDED.merge(Roster({each: each for each in names(200)}))

    assert sizes(admitted(flat, "a-new", Shape(4), names(5))) == [201]


def test_the_machines_of_a_replaced_model_keep_their_cells():
    roster = regrouped(FOUNDED.merge(Roster({each: each for each in names(250)})), Shape(4))
    old, new = cells(roster), Pool(Phase.SWITCHING, 2, "5bed", ("toy",))
    catalog = roster.catalog.merge(Catalog({new.id: new}))

    catalog = catalog.merge(opening(catalog, new.id, Shape(4))).merge(catalog.advance(old, Phase.CLOSED))

    assert [*members_of(roster.merge(Roster(catalog=catalog)), new.id).values()] == [*old.values()]


def test_too_few_for_a_new_cell_stay_in_the_old():
    assert sizes(grown(names(111), Shape(4))) == [111]


@pytest.mark.parametrize("arrange", [list, sorted])
def test_each_cell_has_the_sites_that_its_rings_pass_through(arrange):
    shape = Shape(4, sites=("a", "b", "c"))

    roster = grown(arrange(names(300, ("a", "a", "b", "c"))), shape)

    assert [shape.by_place(own) for own in cells(roster).values()] == [Counter(a=50, b=25, c=25)] * 3


@pytest.mark.parametrize("arrange", [list, sorted, lambda machines: sorted(machines, reverse=True)])
@pytest.mark.parametrize("sites", ["x", "ax", "abxy"])
def test_machines_at_sites_that_are_not_named_make_cells_of_the_same_size(sites, arrange):
    shape, roster = Shape(4, sites=("a", "b")), FOUNDED

    for machine in arrange(names(250, tuple(sites))):
        roster = regrouped(admitted(roster, machine, shape), shape)

    assert len(sizes(roster)) == 3 and max(sizes(roster)) <= 100
    assert regrouped(roster, shape) == roster


@pytest.mark.parametrize(("rings", "count"), [(1, 1), (34, 1), (36, 2), (168, 7), (340, 15)])
def test_the_cells_have_as_many_rings_between_them_as_were_asked_for(rings, count):
    shape = Shape(4, rings)

    roster = regrouped(FOUNDED.merge(Roster({each: each for each in names(1600)})), shape)

    assert len(cells(roster)) == count and sum(map(shape.rings_in, cells(roster))) == rings
    assert all(len(own) > 4 * shape.rings_in(id) for id, own in cells(roster).items())


def test_a_large_flat_cluster_gives_up_only_whole_rings():
    flat = FOUNDED.merge(Roster({each: each for each in names(340)}))

    roster = regrouped(flat, Shape(4))

    rings = [{spec.worker.name for spec in plan.stages} for plan in view_of(names(340)).plans.values()]
    assert sizes(roster) == [100, 100, 100, 40]
    assert sum(ring <= set(cells(roster)[POOL.id]) for ring in rings) == 24


def test_machines_that_are_down_found_no_cell():
    flat = FOUNDED.merge(Roster({each: each for each in names(200)}))

    assert sizes(regrouped(flat, Shape(4), down=frozenset(names(95)))) == [200]


@pytest.mark.parametrize("seed", range(3))
def test_gateways_that_admit_and_regroup_unknown_to_each_other_converge(seed):
    rng, shape, roster, waiting = Random(seed), Shape(4, sites=SITES[:4]), FOUNDED, names(330, SITES[:4])
    while waiting:
        copies = []
        for _ in range(3):
            count = rng.randint(0, 40)
            copy = reduce(lambda own, machine: admitted(own, machine, shape), waiting[:count], roster)
            copies, waiting = [*copies, regrouped(copy, shape)], waiting[count:]
        roster = reduce(Roster.merge, copies)
        assert roster == reduce(Roster.merge, reversed(copies))

    roster = regrouped(roster, shape)

    assert regrouped(roster, shape) == roster
    assert len(sizes(roster)) == 4 and min(sizes(roster)) >= 12 and max(sizes(roster)) < 112


@pytest.mark.parametrize(("shrunk", "left", "expected"), [(1, 3, [103]), (1, 0, [100]), (0, 3, [15, 38])])
def test_no_machine_is_stranded_when_its_fellows_are_removed(shrunk, left, expected):
    roster = regrouped(FOUNDED.merge(Roster({each: each for each in names(150)})), Shape(4))
    removal = Roster(removed=frozenset([*cells(roster).values()][shrunk][left:]))

    assert sizes(regrouped(roster.merge(removal), Shape(4))) == expected


@pytest.mark.parametrize(("left", "expected"), [(13, [9, 4]), (9, [5, 4]), (5, [1, 4]), (4, [0, 4])])
def test_a_small_cell_keeps_a_ring_when_all_of_the_first_are_removed(left, expected):
    roster = regrouped(FOUNDED.merge(Roster({each: each for each in names(150)})), Shape(4))
    first, second = cells(roster).values()
    roster = roster.merge(Roster(removed=frozenset([*first, *second[left:]])))

    roster = regrouped(roster, Shape(4))

    assert sizes(roster) == expected and regrouped(roster, Shape(4)) == roster


def test_every_gateway_holds_a_lone_pool_and_a_cell_whose_own_are_lost_gets_others():
    roster = FOUNDED.merge(Roster(gateways={each: Gateway(1, each, "") for each in names(6)}))
    assert staffing_with_gateways(roster, POOL.id, set(names(5))) == Catalog()
    roster = regrouped(roster.merge(Roster({each: each for each in names(150)})), Shape(4))
    roster = roster.merge(Roster(catalog=staffing_with_gateways(roster, POOL.id, set(names(6)))))
    first, second = (gateways_of(roster, id) for id in cells(roster))
    assert len(first) == len(second) == 3 and first.isdisjoint(second)

    roster = roster.merge(Roster(catalog=staffing_with_gateways(roster, POOL.id, first)))

    assert all(len(own := gateways_of(roster, id)) == 2 and own <= first for id in cells(roster))


def test_a_cell_gets_another_gateway_for_one_that_is_drained_which_keeps_its_streams():
    live = set(names(4))
    roster = FOUNDED.merge(Roster(gateways={each: Gateway(1, each, "") for each in live}))
    roster = regrouped(roster.merge(Roster({each: each for each in names(150)})), Shape(4))
    roster = roster.merge(Roster(catalog=staffing_with_gateways(roster, POOL.id, live)))
    name = min(gateways_of(roster, POOL.id))
    coordinator = Member(Peer(f"{name}-gateway", 1, site_of(name), ""), "gateway", 0, "", draining=True)
    drained = draining_gateways([View({coordinator.peer.name: coordinator})])

    roster = roster.merge(Roster(catalog=staffing_with_gateways(roster, POOL.id, live, drained)))

    assert [len(gateways_of(roster, id) - {name}) for id in cells(roster)] == [2, 2]
    assert name in gateways_of(roster, POOL.id)
    assert staffing_with_gateways(roster, POOL.id, live, drained) == Catalog()


def test_a_new_cell_takes_gateways_from_the_others_and_changes_nothing_else():
    roster = FOUNDED.merge(Roster(gateways={each: Gateway(1, each, "") for each in names(21)}))
    for machines in range(100, 800, 100):
        before = {id: set(gateways_of(roster, id)) for id in cells(roster)}
        roster = regrouped(roster.merge(Roster({each: each for each in names(machines)})), Shape(4))
        roster = roster.merge(Roster(catalog=staffing_with_gateways(roster, POOL.id, set(names(21)))))
        assert all(gateways_of(roster, id) <= own for id, own in before.items())

    assert [len(gateways_of(roster, id)) for id in cells(roster)] == [3] * 7


@pytest.mark.parametrize("count", [1, 2, 3, 7, 15])
def test_gateways_are_shared_evenly_across_sites_and_few_move_as_they_come_and_go(count):
    rng, live, holders = Random(count), set[str](), {str(number): set[str]() for number in range(count)}
    for gateway in [*rng.sample(names(50), 50), *rng.sample(names(50), 49)]:
        live ^= {gateway}
        before, holders = holders, share_out(holders, live)

        loads, counts = (
            Counter(each for own in holders.values() for each in own),
            [*map(len, holders.values())],
        )
        assert loads.keys() == live and max(loads.values()) <= -(-2 * count // len(live))
        assert min(2, len(live)) <= min(counts) >= max(counts) - 1
        assert share_out(holders, live) == holders
        if len(live) > 2 * count + 2:
            assert all(len(set(map(site_of, own))) > 1 for own in holders.values())
            assert sum(len(own & live - holders[cell]) for cell, own in before.items()) <= 3
