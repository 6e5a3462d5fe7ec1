"""Which layers each worker of a ring takes, and how large a KV cache they can all afford.

Nothing here is measured. So the same machines always get the same split, which a drafter is fitted to.
"""

import math
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import replace
from functools import cache, lru_cache, partial
from heapq import nlargest
from itertools import count
from typing import NamedTuple

from msgspec.structs import astuple

from relay.backend.interface import PAGE_SLOTS
from relay.cluster.plan import Member, StageSpec
from relay.control.planner.footprint import ROOMY_CAPACITY_PAGES
from relay.control.planner.settings import Settings
from relay.ring.messages import Cost

ABOUT_AS_LARGE = 0.9  # Like machines differ a little in the memory that they offer.
REMEMBERED_SIZES = 2**14  # One for each machine and stage.
MAX_TRIED_PLACES = 2**15  # In the search for an order. It is exhaustive for a ring of eight or so.
TIGHTEST_BEGINNINGS = 64  # So many orders are kept after each stage, in the search that follows that one.
CLEARLY_SLOWER = 1.3  # Ratings are rough, so workers that differ by less count as equal.
# A full ring sends no drafts, and must keep up with one that never does. So layers leave the first stage for
# the sake of its drafting only while no other stage gets this much slower than the slowest need be.
DRAFTING_TOLERANCE = 1.05
# Rows queue at every stage that is nearly the slowest. So this norm of the stages' times may rise only so far
# (journal/split-by-costs.md).
QUEUEING_POWER, QUEUEING_TOLERANCE = 4, 1.02


class _Machine(NamedTuple):
    memory_bytes: int  # Zero if there is no limit.
    layer_s: float


class _Split(NamedTuple):
    """The lesser of two is the better."""

    missing_bytes: int
    overloaded: int  # Stages that are past `DRAFTING_TOLERANCE`.
    crowded: int  # Stages that have no room for what the drafter needs of them.
    strays: bool  # The first stage does not have the layers that the drafter was fitted to.
    steps_s: list[float]  # The slowest stage first.
    ranges: tuple[range, ...]

    @property
    def faults(self) -> tuple[int, int, int]:
        return self.missing_bytes, self.overloaded, self.crowded


def affordable_pages(worker: Member, layers: range, settings: Settings) -> int:
    return _pages(worker.memory_bytes, layers, settings)


@lru_cache(maxsize=REMEMBERED_SIZES)
def _pages(memory_bytes: int, layers: range, settings: Settings) -> int:
    if not memory_bytes:
        return settings.capacity_pages
    return min(settings.capacity_pages, settings.footprint.pages_in(memory_bytes, layers))


def can_hold(worker: Member, layers: range, settings: Settings) -> bool:
    return affordable_pages(worker, layers, settings) >= min(settings.least_pages, settings.capacity_pages)


def lacks_grammars(worker: Member, layers: range, settings: Settings) -> bool:
    """Whether it would be a ring's end with no memory for them, so that structured output is refused."""
    return _lacks_grammars(worker.memory_bytes, layers, settings)


@lru_cache(maxsize=REMEMBERED_SIZES)
def _lacks_grammars(memory_bytes: int, layers: range, settings: Settings) -> bool:
    pages = _pages(memory_bytes, layers, settings)
    return 0 < memory_bytes < settings.footprint.with_grammars().needed_bytes(layers, pages)


def spec_for(worker: Member, layers: range) -> StageSpec:
    cost = Cost(*(len(layers) * each_s for each_s in astuple(worker.layer_cost)))
    return StageSpec(worker.peer, layers.start, layers.stop, cost, home=worker.peer.site)


def split(workers: Sequence[Member], settings: Settings) -> list[range] | None:
    """The ranges that make the slowest stage quickest, or None if the model does not fit."""
    for wanted, pages in _wishes(settings):
        if not (best := _best_split(_machines(workers), wanted, pages)).missing_bytes:
            return list(best.ranges)
    return None


def split_with_drafting_machine(
    drafting: Member, workers: Sequence[Member], settings: Settings
) -> list[range] | None:
    """With one layer on a machine that goes before the workers. None if the ring would lose by it."""
    machines = _machines([drafting, *workers])
    for wanted, pages in _wishes(settings):
        if not (plain := _plain_split(machines[1:], wanted, pages)).missing_bytes:
            best = _as_good_as(plain, machines, replace(wanted, first_stage_layers=1))
            is_worse = best.missing_bytes or best.overloaded or best.crowded or best.strays
            return None if is_worse else list(best.ranges)
    return None


def _wishes(settings: Settings) -> tuple[tuple[Settings, int], ...]:
    """What a ring should hold, with its pages, best first. Layers go to slower workers for any of these."""
    whole, least = replace(settings, footprint=settings.footprint.with_grammars()), settings.least_pages
    return (whole, ROOMY_CAPACITY_PAGES), (whole, least), (settings, least)


def can_fill(specs: Sequence[StageSpec], workers: Sequence[Member], settings: Settings) -> bool:
    """Whether each stage can have a worker of its own.

    A worker that can hold a stage can hold any smaller one, so it is enough to count.
    """
    counts = sorted(sum(can_hold(worker, spec.layers, settings) for worker in workers) for spec in specs)
    return all(able > larger_stages for larger_stages, able in enumerate(counts))


def first_that_leaves_enough(
    candidates: Iterable[Member], rest: Sequence[StageSpec], workers: Sequence[Member], settings: Settings
) -> Member | None:
    """The first candidate without which the workers can still fill the rest of the stages."""
    for candidate in candidates:
        if can_fill(rest, [worker for worker in workers if worker is not candidate], settings):
            return candidate
    return None


def fitting_order(workers: Sequence[Member], settings: Settings) -> list[Member] | None:
    """Their own order if the model fits that, and else any that it fits. The ends of a ring carry more."""
    first, *rest = sorted(workers, key=offered_bytes, reverse=True)
    for start in (workers, [first, *rest[1:], *rest[:1]]):
        if places := _fitting_places(tuple(worker.memory_bytes for worker in start), settings):
            return [start[place] for place in places]
    places = _tightest_places(tuple(worker.memory_bytes for worker in workers), settings)
    return [workers[place] for place in places] if places else None


def offered_bytes(worker: Member) -> float:
    return worker.memory_bytes or math.inf


def default_split(settings: Settings) -> list[range]:
    """The split among equal workers with memory to spare."""
    return list(_best_split((_Machine(0, 1.0),) * settings.stages, settings, settings.least_pages).ranges)


def shortfall(workers: Sequence[Member], settings: Settings) -> str | None:
    """By how much the model does not fit these workers, and what to do about it. None if it fits."""
    if fitting_order(workers, settings):
        return None
    missing_bytes = _best_split(_machines(workers), settings, settings.least_pages).missing_bytes
    offered = ", ".join(f"{worker.peer.name} {worker.memory_bytes / 1e9:.1f}" for worker in workers)
    return (
        f"the model does not fit: with a KV cache of {settings.least_pages * PAGE_SLOTS:,} tokens it needs "
        f"{max(missing_bytes / 1e9, 0.1):.1f} GB more than its workers offer ({offered} GB). "
        "Use more --stages, larger machines or a smaller quantization"
    )


class _Packing:
    """What machines of some sizes could hold of a model, with the least KV cache. A size of 0 is no limit."""

    def __init__(self, settings: Settings) -> None:
        self._footprint, self._layers = settings.footprint, settings.layers
        self._pages = min(settings.least_pages, settings.capacity_pages)
        self.stops = cache(self._stops)
        # The least that the layers from each one on can take, however they are split.
        rests = (self._needed_bytes(start, self._layers) for start in range(self._layers))
        self.rest_bytes = [*(each - self._footprint.process_bytes for each in rests), 0]

    def room_bytes(self, memories: Sequence[int]) -> float:
        """Less the memory of any one of them, this is what the others have for layers."""
        processes_bytes = (len(memories) - 1) * self._footprint.process_bytes
        return sum(memories) - processes_bytes if all(memories) else math.inf

    def _stops(self, memory_bytes: int, start: int) -> range:
        stops = range(start + 1, self._layers + 1)
        return stops[: bisect_right(stops, memory_bytes or math.inf, key=partial(self._needed_bytes, start))]

    def _needed_bytes(self, start: int, stop: int) -> int:
        return self._footprint.needed_bytes(range(start, stop), self._pages)


@lru_cache(maxsize=256)
def _fitting_places(memories: tuple[int, ...], settings: Settings) -> tuple[int, ...] | None:
    """The order that keeps the most of their own, from the first stage on."""
    tried: dict[tuple[int, ...], set[int]] = defaultdict(set)  # Starts, by the memories that were left.
    packing, tries = _Packing(settings), count()

    def search(left: tuple[int, ...], starts: set[int]) -> tuple[int, ...] | None:
        """`starts` are all the layers at which the machines that are `left` might have to begin."""
        if not left:
            return () if settings.layers in starts else None
        known = tried[sizes := tuple(sorted(memories[place] for place in left))]
        if not (starts := starts - known) or next(tries) * len(memories) > MAX_TRIED_PLACES:
            return None
        known |= starts
        room_bytes = packing.room_bytes(sizes)
        for place in left:
            reached = {stop for start in starts for stop in packing.stops(memories[place], start)}
            if not (
                reached := {at for at in reached if packing.rest_bytes[at] <= room_bytes - memories[place]}
            ):
                continue
            if (rest := search(tuple(other for other in left if other != place), reached)) is not None:
                return (place, *rest)
        return None

    return search(tuple(range(len(memories))), {0})


class _Beginning(NamedTuple):
    """Of an order. Of two with as many machines, the greater is the better."""

    spare_bytes: float  # What the machines that are left have, beyond what the layers that are left need.
    stop: int
    places: tuple[int, ...]


@lru_cache(maxsize=256)
def _tightest_places(memories: tuple[int, ...], settings: Settings) -> tuple[int, ...] | None:
    """Fills one machine after another, and goes on from the beginnings that have wasted the least memory."""
    packing, beginnings = _Packing(settings), [_Beginning(0, 0, ())]
    by_size = sorted(range(len(memories)), key=memories.__getitem__)
    for later_stages in reversed(range(len(memories))):
        best: dict[tuple[int, ...], _Beginning] = {}  # By the memories that are left.
        for _, start, places in beginnings:
            left = [place for place in by_size if place not in places]
            sizes = tuple(memories[place] for place in left)
            room_bytes = packing.room_bytes(sizes)
            for at, place in enumerate(left):
                if stops := packing.stops(memories[place], start):
                    stop, others = (
                        min(stops[-1], settings.layers - later_stages),
                        sizes[:at] + sizes[at + 1 :],
                    )
                    spare_bytes = room_bytes - memories[place] - packing.rest_bytes[stop]
                    longer = _Beginning(spare_bytes, stop, (*places, place))
                    if stop > start and spare_bytes >= 0:
                        best[others] = max(longer, best.get(others, longer))
        beginnings = nlargest(TIGHTEST_BEGINNINGS, best.values())
    return next((each.places for each in beginnings if each.stop == settings.layers), None)


def _machines(workers: Sequence[Member]) -> tuple[_Machine, ...]:
    costs_s = [worker.rated_layer_s for worker in workers]
    if min(costs_s) == 0 or max(costs_s) <= CLEARLY_SLOWER * min(costs_s):
        costs_s = [1.0] * len(workers)
    return tuple(_Machine(w.memory_bytes, cost_s) for w, cost_s in zip(workers, costs_s, strict=True))


@lru_cache(maxsize=16)  # While a model does not fit, the planner asks the same on every tick.
def _best_split(machines: tuple[_Machine, ...], settings: Settings, pages: int) -> _Split:
    plain = _plain_split(machines, settings, pages)
    if plain.missing_bytes:
        return plain
    lightest = _as_good_as(plain, machines, settings)
    most_queueing_s = QUEUEING_TOLERANCE * _queueing_s(plain, machines, settings)
    if settings.first_stage_layers or _queueing_s(lightest, machines, settings) <= most_queueing_s:
        return lightest
    for layers in range(len(lightest.ranges[0]) + 1, len(plain.ranges[0]) + 1):
        evener = _as_good_as(plain, machines, replace(settings, first_stage_layers=layers))
        if evener.faults <= lightest.faults and _queueing_s(evener, machines, settings) <= most_queueing_s:
            return evener
    return lightest


def _queueing_s(split: _Split, machines: tuple[_Machine, ...], settings: Settings) -> float:
    """On a full ring, which sends no drafts."""
    work = map(settings.footprint.without_drafting().work_in_layers, split.ranges)
    steps_s = (layers * machine.layer_s for layers, machine in zip(work, machines, strict=True))
    return math.pow(sum(step_s**QUEUEING_POWER for step_s in steps_s), 1 / QUEUEING_POWER)


def _plain_split(machines: tuple[_Machine, ...], settings: Settings, pages: int) -> _Split:
    """The split with speculation off."""
    plain = replace(settings, footprint=settings.footprint.without_drafting(), first_stage_layers=None)
    return _search(machines, plain, pages, math.inf)


def _as_good_as(plain: _Split, machines: tuple[_Machine, ...], settings: Settings) -> _Split:
    """The best for drafting, among those that keep the plain one's pace and the cache that it needs."""
    shares = zip(machines[-len(plain.ranges) :], plain.ranges, strict=True)
    pages = min(_pages(machine.memory_bytes, layers, settings) for machine, layers in shares)
    after_pages, limit_s = settings.footprint.drafter.after_pages, DRAFTING_TOLERANCE * plain.steps_s[0]
    kept = dict.fromkeys(min(pages, each) for each in (max(after_pages, ROOMY_CAPACITY_PAGES), after_pages))
    return min((_search(machines, settings, each, limit_s) for each in kept), key=lambda each: each.crowded)


def _search(machines: tuple[_Machine, ...], settings: Settings, pages: int, limit_s: float) -> _Split:
    footprint, pages = settings.footprint, min(pages, settings.capacity_pages)
    plain, drafters_pages = footprint.without_drafting(), min(pages, footprint.drafter.after_pages)

    def with_stage(stage: int, layers: range, rest: _Split) -> _Split:
        memory_bytes, layer_s = machines[stage]
        needed_bytes = footprint.needed_bytes(layers, pages)
        return _Split(
            rest.missing_bytes + (max(needed_bytes - memory_bytes, 0) if memory_bytes else 0),
            rest.overloaded + (plain.work_in_layers(layers) * layer_s > limit_s),
            rest.crowded
            + (not footprint.has_room_for_drafter(memory_bytes or math.inf, layers, drafters_pages)),
            stage == 0 and settings.first_stage_layers not in (None, len(layers)),
            sorted([footprint.work_in_layers(layers) * layer_s, *rest.steps_s], reverse=True),
            (layers, *rest.ranges),
        )

    @cache
    def best_from(stage: int, start: int) -> _Split:
        """The best way to give the layers from `start` on to the stages from `stage` on."""
        later_stages = len(machines) - stage - 1
        if not later_stages:
            return with_stage(stage, range(start, settings.layers), _Split(0, 0, 0, False, [], ()))
        stops = range(settings.layers - later_stages, start, -1)  # On a tie, earlier stages take more.
        options = (with_stage(stage, range(start, stop), best_from(stage + 1, stop)) for stop in stops)
        return min(options, key=lambda option: option[:-1])

    return best_from(0, 0)
